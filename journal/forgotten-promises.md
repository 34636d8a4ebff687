# Members that have forgotten a promise

**How it showed.** A majority of a group was restored with its memory, and acknowledged writes in a view that had ended. Its members then met the real group while they could not hear each other.
Each [gave way](proof-of-descent.md) and deleted its copy, and nobody was told.

**The cause.** The real view truly descends from theirs, and a member that hears no majority looked like one that had merely been cut off.

**The fix.** For each ancestor, a view names a majority of the seats that promised the ballot which ended it, and that ballot's round. A voter that is named there, and has promised no such round, is not the run that made the promise.
It keeps its copy, notes that on disk, and has the real group call for a person. Every write that the ended view acknowledges needs a vote from one of those seats, so one copy of it stays. The same goes for a later run to which boot tokens lead from the voter, even if a witness has objected to them. A node that only
sleeps, restarts or is cut off remembers its promises or has no such token, so this never stops one.

A roll call has more promises than are needed. Those of continuous members are named first, and those from new addresses last, so one copy of a disk that was started elsewhere is left out.
Seed 6010104 then raised a false alarm with two runs that took turns at one address, beside two rebooted members. So a disk that is known to be an old copy now comes last of all
(`a_roll_call_names_rebooted_promisers_before_a_twin_at_the_same_address`). Any majority of the promises is as safe as another.

**What was rejected.** A view could say by when its ancestors were surely sealed, for a voter to compare with its own timestamps. But the ring's time stands still in a snapshot, so the woken members' writes seem older than the end of their view.

**The tests.** `a_woken_majority_that_is_scattered_keeps_its_copies` failed before. `a_woken_member_that_has_forgotten_its_promise_waits_for_a_ruling` adds power cuts and the ruling, and
`one_disk_that_has_run_twice_in_a_roll_call_needs_no_ruling` is the control. `a_woken_majority_that_is_restarted_and_scattered_keeps_its_copies` failed while only running voters were held to their promises, and
`a_backup_that_has_run_at_the_address_of_its_original_needs_no_ruling` while old disks were named like any others. The model has no runs that wake, so it does not cover this rule.

**The cost.** Two bytes for each ancestor. One machine that is restored from a snapshot of its memory, even if its node was stopped, may now call for a person, where it used to rejoin. That cannot be helped: with two members that
missed the change, it may have been a majority.

## What stays open

**Members that are rebooted** before they meet the real group, and meet it one by one, still give way (`a_woken_majority_that_is_rebooted_and_scattered_keeps_its_copies`). Take the disk of one of them, with its last write. The same disk
results if that write was made before the view ended, and the disk was copied just then and restored later. The real group differs only in having had the write, and shows no trace of that once the key has been overwritten and its history collected.
One restored disk is promised to rejoin without a person, so from then on this one must too. That proves nothing for the time before, or for a key that has not been written since.

**One machine that is restored with its memory needs a ruling** (`one_machine_that_is_restored_with_its_memory_rejoins_by_itself`). The audit's fault `memory-snapshots` showed that in six strikes of six, and so
breaks promise 75 now. The rule is kept, because without it acknowledged writes are lost without a word.

**One disk that runs twice can need a ruling**, although that is within the limits (`one_disk_that_has_run_twice_at_one_address_needs_no_ruling`). A roll call cannot tell a fresh copy from a member that was rebooted, unless only the copy has moved.
If it names the copy, the original finds that it has forgotten a promise. The group goes on serving (`a_group_serves_while_one_run_of_a_disk_holds_out`). To name only continuous members would cure that, but a woken majority would then lose its writes
whenever a roll call had ended its view, which is worse.

**There are two smaller gaps.** A woken member passes if it has itself promised a round as high, in a change of view that was under way at the snapshot or has failed since
(`a_woken_majority_that_has_promised_as_high_a_round_keeps_its_copies`). To name the whole ballot would not do, since a sound member may have promised
a higher one afterwards, but a member could keep the ballots that it has promised in a view, and look for the named one. And if the others have given way, the copies that are kept are too few to be chosen by a ruling
(`a_lone_holdout_can_be_chosen_by_a_ruling`). They stay on disk until the real group is chosen.

**What has not been tried** is to compare the data. Before a member gives way to a view that it has had no part in choosing, it could ask that line for each version that it holds from its own view. One that the line lacks, although its history would show it, proves
a second line, whatever has been rebooted or promised. And a member whose versions and intents are all accounted for has nothing to hold out for. That would leave only the writes of which no trace is left.
