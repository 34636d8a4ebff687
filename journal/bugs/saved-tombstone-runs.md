# The first read after a restart walked every tombstone

**How it showed.** A million keys were deleted, and the nodes were restarted. The first page of that range timed out after 10 s, and a retry took 2.5 s.

**The cause.** A node hops over [long runs of tombstones](../decisions/tombstones.md), but knew them only in memory. After a restart the first reader had to find them again, 2,048 tombstones in each round.

**The fix.** The runs are saved in the table `Meta`, and loaded at the start. A run that is wrong would hide a live key, so the order of the writes matters. Before a version is stored, any run that it falls in is split,
and every unsaved change of the runs is written in one batch. A crash keeps a prefix of the batches, so no disk has the version without the split. Garbage collection and wipes only take rows away, which leaves a run true.
A walk in the background after each start would have needed no such argument, but it takes longer the more keys there are, and the first reader may come before its end.

With a million tombstones on five real nodes, which were all killed and started again, the first page now took 3 ms.

**The tests.** `the_first_page_after_a_restart_is_in_time_however_many_keys_were_deleted` and `a_key_that_is_written_among_tombstones_is_found_after_a_power_cut` are in `testing/sim/tests/tombstones.rs`.
The unit tests of `tombstone_runs.rs` check the saved runs against the rows after every batch. `no_power_cut_leaves_a_run_that_hides_a_key` does so while versions come in any order, by commits, copies and fills,
and are collected and wiped, with restarts from any prefix of the batches. The simulator checks the runs at every start of a node.

**A flaw of the first version.** To learn one run, a node takes out all the runs that touch it in a row, and puts most of them back unchanged. All were saved again. When 300,000 keys were deleted in alternating stripes of a hundred,
that made 3.5 million changes of `Meta`, and 2,660 for a single deletion. On a node without writes, readers could also make the list of unsaved runs grow far beyond the number of runs.
Now only what differs from the disk is listed and saved. The tests are `a_deletion_does_not_save_the_runs_around_it_again` and `readers_leave_no_more_to_save_than_there_are_runs`.

**The cost.** The disk format has a new kind of row, of which a node seldom keeps more than 4,096. They are in its memory twice. One deletion in 32 of a large delete writes a few of them, and so does a write into a run. No sync is added.
A run that only a reader has found is saved with the node's next write. Nothing deletes a run when its tombstones are collected, so the names of the keys at its ends may stay on the disk.
