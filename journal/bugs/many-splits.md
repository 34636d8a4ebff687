# Many splits at once kept nodes silent

**How it showed.** With `--segment-kib 4`, loading 10 MB made thousands of segments split at once. Nodes answered nobody for up to 30 s.

**The causes and their fixes.**

- A reply goes straight to the maintenance job that asked for it, if its call has been noted. The first calls of splits and merges are made during the tick, and were not. So each
  reply to them had the node go through all its segments. Those calls are noted too (`maintenance/offers.rs`).
- Adopting a view went twice through all the node's reconcilers, and looked up the replica of each. It now looks only at the range that has changed (`maintenance/tick.rs`). The tick still looks at them all.

With the first fix alone, three nodes were silent for up to 8.7 s. With both it was 0.4 s.

**The tests.** `many_splits_at_once_take_few_passes_over_all_segments` and `a_change_of_view_looks_only_at_its_own_segments`.

**The cost.** None. Each new view still adds up the loads of all the node's seats, which was less than a tenth of its work in that run.
