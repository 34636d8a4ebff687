# Many splits at once kept nodes silent

**How it showed.** With `--segment-kib 4`, loading 10 MB made thousands of segments split at once. Nodes answered nobody for up to 30 s.

**The cause.** A reply goes straight to the maintenance job that asked for it, if its call has been noted. The first calls of splits and merges are made during the tick, and were not. So each
reply to them had the node go through all its segments.

**The fix.** Those calls are noted too (`maintenance/offers.rs`).

**The test.** `many_splits_at_once_take_few_passes_over_all_segments`.

**The cost.** None.

**What is left.** Adopting a view also goes through all of a node's segments (`Maintenance::on_view_change`), which takes a few milliseconds once it has some thousands. When they all split at once, it is
still silent for 5 to 16 s. That has been seen only with this flag, which is meant for drills.
