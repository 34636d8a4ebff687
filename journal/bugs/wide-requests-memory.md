# Wide transactions took a node past 2 GiB

**Found by** two models, testing commits and reviewing the design at 363cd6d6.

**How it showed.** Sixteen transactions of 65,536 adds took a node to 2.5 GiB. One of 65,536 compares, each of a range over 400 segments, took it to 2.3.

**The cause.** Only puts at the top level counted against the 256 MiB for bulk writes. All else was charged 512 bytes an operation, and takes about 3,000. The limit on ranges counted no compares.

**The fix.** `footprint` weighs every compare and operation at every level, and each request of over 32 KiB reserves that much. One request of any size is always admitted. A transaction may have 1,024 compares of ranges, as promise 36 says.

The first guess was six copies of a long key, and a node of 512 MiB once grew by 574. One request with 8 MiB of keys was then measured at 240 MiB, so they count 28 times.

Appends to thousands of long values also copied them all, up to 256 MiB, before the commit was refused as too large. The evaluation now stops at that limit.

**The tests** are in `crates/torc/tests/memory/transactions.rs`, with `appends_stop_copying_values_once_the_commit_is_too_large`.

**The cost.** A node works on about 85,000 such operations at a time, and refuses more with `too many requests`.
