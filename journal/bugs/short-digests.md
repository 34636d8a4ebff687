# Digests that were too short

**How it showed.** Promise 10 had come to rest on a new assumption: that two rival views of one epoch never have the same digest of 32 bits. Otherwise a group takes its rival for its successor, and gives its copies up.
It was found by comparing the documents with their earlier state. During the fix it turned out that the ballot by which a view was ended had a digest of only 16 bits. No run has shown either collision.

**The cause.** Both had been cut short to keep packets and [pedigrees](proof-of-descent.md) small.

**The fix.** Both have 64 bits, like the hashes by which replicas have always compared their writes. A comparison of two rivals now goes wrong with a chance of one in 2^64.
Only the id of a point read that goes on in a later view still takes in just 32 bits of the digest. A collision there would also need a rival that answers that very read.

**The tests** are `no_two_successors_of_one_view_pass_for_each_other` and `no_promise_passes_for_another_of_the_same_round`, in `crates/protocol/src/maintenance/views/forks_tests.rs`. Each makes 300,000 rivals.

**The cost.** Every request and heartbeat is about five bytes longer. An ancestor takes about 25 bytes in place of 13, so full pedigrees take up to 72 MB on a node with 700 segments. The wire and disk formats have changed.
