# A node that was cut off served a new watch below a compaction

**How it was found.** It showed on real processes.

**How it showed.** A node was cut off during a `Compact` and for two seconds more. A watch below the compaction, created there meanwhile, was served afterwards. Its events were right.

**The cause.** A new watch reads its first key to learn of compactions, and went on regardless if that took over a second.

**The fix.** Such a watch is still created after a second, so that it holds up no other request of its stream. But it gets no changes until a read has succeeded, and is cancelled if that brings news of a compaction.

**The test** is `a_watch_that_is_created_in_an_outage_heeds_a_compaction` in `crates/etcd-api/src/outages.rs`.

**The cost.** A compaction that comes while such a watch waits cancels it too, as it would cancel a watch that is behind in etcd.
