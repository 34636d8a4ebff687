# Members that have forgotten a promise

**How it showed.** A majority of a group was restored with its memory, and acknowledged writes in a view that had ended. Its members then met the real group while they could not hear each other.
Each [gave way](proof-of-descent.md) and deleted its copy, and nobody was told.

**The cause.** The real view truly descends from theirs, and a member that hears no majority looked like one that had merely been cut off.

**The first fix** had each view name a majority of the seats whose promises ended its ancestors. A member that was named, had promised no such round, and had not been rebooted, kept its copy and called for a person.
That was both too little and too much. A reboot hid it, and so did a ballot of the member's own. And it stopped one restored machine, or the original of a disk that had run twice, although those had written nothing.
Seed 9000311 was such a twin in a ring of three: the copy answered in a roll call, and the original took itself for a second line.

**The fix.** A forgotten promise is now only a reason to [compare the data](../../docs/design/membership.md). So is being named and having missed more than the next view, which covers a snapshot from between the promise and the next view.
A member keeps the digests of the ballots that it has promised, and looks for the named one. A ruling may also choose a minority, since the members that are not named still give way.

**Why it is safe.** A stored version has committed, and a member that has resolved its time has every such version of its own line that is not garbage. So one line never denies a version, and the new reasons to hold out raise no false alarm.
The one new way to give way is to have the newest version and all accepted votes confirmed. But a write of the restored majority was accepted by a named manager, who has the votes or, once the record is closed, leaves the version with a named member.
That version is newer than what the member had at the snapshot, so its newest cannot be confirmed. A disk that is merely old is an earlier state of the one that promised, so its votes are from before the promise, and are not asked about.

A roll call has more promises than are needed. Those of continuous members are named first, then those from the same addresses, and disks that are known to be old come last. Any majority is as safe as another, and this one mostly leaves a twin out.

**What was rejected.**

- Timestamps alone prove nothing, since the ring's time stands still in a snapshot, and the woken members' writes may seem older than the end of their view.
- Intents prove nothing either. Any snapshot of a busy member has some that were aborted.
- To compare at every change of view would put a round trip on each, and with two members down the three promisers would wait for each other. A member that enters the very next view keeps its copy, and compares it if that view has ended too.
- The other members could testify that they were never restored. That is false if the restored machines are clones, so it would trade writes for a call to a person.

**The tests.** These failed before: `a_woken_majority_that_is_rebooted_and_scattered_keeps_its_copies`, `a_woken_majority_that_has_promised_as_high_a_round_keeps_its_copies`, `a_lone_holdout_can_be_chosen_by_a_ruling`,
`one_machine_that_is_restored_with_its_memory_rejoins_by_itself`, `one_disk_that_has_run_twice_at_one_address_needs_no_ruling` and `one_disk_that_has_run_twice_while_the_others_moved_needs_no_ruling`.
`holes/rival_groups.rs` has more. The model `waking` tries every schedule of three members and two writes, and refutes ten weaker rules, among them the first fix.

**The cost.** A view grows by about 12 bytes for each of its six ancestors, and a pedigree by as much for each of its own. A replica's record is written once more in each second with a write. A transaction's anchor is now a key that it writes,
and so never a segment that it only reads. A restored disk needs one more round trip before it adopts a view.

A ruling for a minority also runs on real processes, in `a_minority_that_was_given_up_can_be_chosen_over_the_group_that_serves`. If the serving group changes its view just then, the command may have to be repeated, as it says.

Four more gaps have files of their own: [a part that is given up](comparing-beyond-a-recovery.md), [a member that is still seated](comparing-while-seated.md),
[a commit that is applied late](comparing-late-commits.md), and [splits and merges](comparing-across-borders.md).

## Later bugs

These were found after that fix, and have entries of their own.

- [A restored member gave up an earlier write](comparing-earlier-writes.md).
- [A ruling for a holdout did not bring its commit back](commits-of-a-holdout.md).
- [The last survivor could not be recovered](last-survivor.md).

## What stays open

**A write of which no trace could be left** is still lost if its members are rebooted (`a_rebooted_member_keeps_a_write_of_which_no_trace_could_be_left`). Suppose that the write was made before the view ended, and the disk was copied
just then. The real group has overwritten or deleted the key since, and has collected that history. The disk and the group are then the same as in the bug, and one restored disk is promised to rejoin without a person.
The same holds for a commit that the members have only accepted, if its timestamp is below the promises, or if the snapshots are from after those: it may have been aborted, and records of that last only seconds.

**A member that was not rebooted holds out in just those cases**, and so may call for a person without cause (`one_disk_that_has_run_twice_long_ago_needs_no_ruling`). Its memory and its disk are the same whether it was paused after a real write or has
woken and made one. So is the group, unless it keeps a trace of every write for ever. The group goes on serving (`a_group_serves_while_one_run_of_a_disk_holds_out`), and that is better than to lose the write.

To let such a member give way like a rebooted one was tried at 6098d45e. The disk that has run twice then rejoins, and every woken member gives up an acknowledged write
(`a_woken_member_keeps_a_write_of_which_the_real_group_has_no_trace`).

## The write without a trace is now logged

Such a disk still rejoins, but it first logs its last write as `write_untraced`, which `it_logs_that_write_before_it_gives_it_up` checks. An ordinary old disk logs that too, if its last write has been overwritten and collected.
To set the copy aside was weighed and not built: every restored disk would keep a second copy of each segment until a person came, and might lack the room to rejoin.
