# Doomed creations made a healthy listing unreadable

**How it was found.** It showed on real processes. It came with [the residues](shared-revisions.md).

**How it showed.** The segment with the rows of the residues had lost its majority, so no key could be created with a lease. While four clients kept trying to create such keys
in a healthy listing, every read of that listing ran out of time, and so did a revocation of their lease. That broke promise 86. No answer was wrong.

**The cause.** A transaction that has found no majority [reads before it locks again](doomed-transactions.md), and so waits for the absent segment without holding anyone up. But the row of a residue is
written and never read, as are the rows of queues and attachments. So each attempt locked its own key and the lease's row, kept them for 1.6 s, and was followed at once by the next.

**The fix.** Before an attempt locks several segments, it reads one key in each that it has not read and in which a majority is doubtful to its coordinator. After an attempt that has found no majority, it does so in all that it has not read.
It asks for no lock until those reads are answered. If they take as long as the locks would have been given, it plans afresh, since it may then draw a residue in another segment or need no write at all.
What the reads find is not used, so the rules of commits are unchanged.

**The tests** are `a_healthy_listing_is_read_while_the_segment_of_the_residues_is_down` in `testing/sim/tests/leases.rs` and `puts_that_need_a_lost_row_of_a_lease_wait_without_locks` in `holes/commit.rs`.

**The cost.** If the doubt is wrong, the transaction takes one more round trip, and has no direct votes.

## What stays open

A coordinator that has not heard of the loss still locks at first, for 1.6 s, and learns of it from that attempt. That breaks promise 86, and `a_coordinator_that_has_not_heard_of_a_loss_holds_up_no_healthy_listing` is expected to fail.
Members that answer but decline, as learners do, had the same effect until [a later change](stuck-seats-and-timeouts.md).
