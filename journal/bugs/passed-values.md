# Values that a read of the past went by

**How it showed.** 500 small values were overwritten with values of 4 MiB, and then read at the earlier revision. The answer had a few kilobytes, but each replica
read about 150 of the large values for one page, on the node's thread. A page may have 2,048 keys, so a cold disk could have held up a whole group for many seconds.

**The cause.** A page counted only the values that it sent, and not the newest ones that its scan read. The walk back along a key's versions read each of them whole too,
and so did a watch or anti-entropy that wanted an older version than the newest.

**The fix.** The walk and the look at the newest version use [heads](unread-values.md). A reply ends once its scans have passed 16 MiB of values that are too new.
The tests are the last three in `testing/sim/tests/unread_values.rs`.

**The cost.** Such a read takes more pages: this one took 1.3 s in place of 0.7 s, while other reads waited for 0.02 s in place of 0.4 s. Its scans still read each newest value once. A large old value that is not in memory takes two loads, of its head and then of the rest.
