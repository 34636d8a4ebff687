# Eight tests that had been eased

While bugs were being fixed, eight checks or setups became milder than they were in `fd46961`. Each original was run again, where it has a seed also with 60 others.

| test | the original, today | what was done |
|---|---|---|
| The drill's check of a full disk | failed now and then | The node was fixed, and the original is back. |
| The simulator's operator | fails after a late view | `--only-kills` forbids an overruling again. Other runs allow few, and they are counted. |
| The simulator's check of history | fails after an overruling | Only the overruled segment is excused, for 30 seconds. |
| An outage beside one spare | fails | It is back, as two expected failures. Its checks also run after an operator's word. |
| A coordinator's crash | passes with most seeds | The original setup is back, and no demand is waived. |
| A follower that comes back too late | relied on a bug | The restart is back, in two tests. |
| The cost of a hedge | passes with 27 of 60 seeds | The limit is back wherever the distances allow it, and rises only by those. |
| The trace of a wait for disks | passes with 34 of 60 seeds | The node was fixed, and the original is back. |

**The advice on a full disk was not the log's last line.** A node that cannot write waits 250 ms before it exits, and its other threads logged meanwhile. It now gives the advice after that wait, and keeps
the log locked until it has gone. The test is `no_other_thread_has_the_last_word_when_the_disk_is_full`. It costs nothing, except that a node which is killed in those 250 ms has logged only the error.

**The operator of the seeds** had overruled no witness. After [a late view](late-views.md) the ring cannot go on without that, which is an open bug with a test. A run with `--only-kills` now fails on it, as it
should: seed 107 with `--nodes 3 --replicas 3 --faults twin,grudge,roll-back` had passed, and then showed it. So it takes no reboot, although the README had said so. Other runs still get the operator, or one in a thousand or two would fail
for a known reason. But the simulator must itself have seen that a run was seated only after its disk had gone (`the_operator_overrules_nobody_for_a_view_that_was_chosen_in_time`).
It goes by the latest view on any other machine, running or not, so a member that lags or a group that is down excuses nothing. And each kind of seed in CI fails if more than two runs and one in 200 needed an excuse.
This stays milder than the original for as long as the bug is open.

**History** must end where witnesses are overruled, since [writes may be lost there](given-up-history.md). The check had then excused every range, and had let the leap of the ring's time age all history. Now it excuses
only reads and watches that touch the overruled segment, with the bounds that it had then. The unit tests in `world/ring_time.rs` show that, and `an_overruling_ends_no_history_in_other_ranges` holds the ring to it.
The excuse expires 30 seconds after the operator's word, or after the simulator has first seen the late view. It no longer raises the bound on clocks by itself. The ring has one time, so all clocks must be allowed to follow a leap,
but only once that segment has made it, and only as far. A clock that leaps sooner or further fails the run, and so does a leap of another segment, or a late one. There is a unit test for each.

**Five members that lose power while their only spare is cut off** do not serve, and [cannot](last-witness.md). The two originals are `members_serve_after_a_power_cut_although_their_only_spare_is_cut_off` and
`members_keep_a_hold_after_a_power_cut_although_their_only_spare_is_cut_off`. They fail before they come to history and holds. So both also run to their ends with the same six nodes and the same power cut, and one addition:
an operator gives up the spare as the members start. They also run with those six after kills, and with eight after a power cut.

**The coordinator** is again crashed at every step with whatever views it remembers. If one is old, its voters rightly vote against, and the commit is not direct. That failed the story's check of its own premise in 7 of 60
seeds on `fd46961`. The story now looks at the coordinator's cache, and in that case does every crash a second time after a read, when the commit must be direct.
The story in which no vote reaches a manager had the same premise, which is false with 15 of 150 seeds. It had then waived the demand that votes are missed. Now it always makes that demand. With an old view it makes it of the coordinator's next put,
and both puts must succeed at once. Otherwise it is the original, step for step.

**The follower's story** used a restart of the ring to end a hold. That was a bug, and holds are now stored. With the original setup, `a_followers_hold_outlasts_a_restart_of_the_ring` demands that there is no gap. The story of the
gap has its restart back, and all its checks, but keeps the hold from reaching the ring.

**A hedged commit** had 200 ms. On `fd46961` that held with 24 of 60 seeds. If the silent member is 40 ms away and the reserve 60 ms, the network's average alone is 50 ms for the missing answer and 150 for the
two round trips, and all 170 such commits took at least 205. Only asking all five members at once could avoid that. The 200 ms in all apply again, plus 20 or 60 ms where both the reserve is at the furthest site and the hedge has to wait that much longer for distant members.
That held with each of 300 seeds. The original passes with its own seed, but only with 70 of 150, so any change of the protocol would toss a coin for it. It is not kept beside the new story, which makes the same five commits among its forty. In every case the time after the hedge is limited to two round trips to the reserve and four syncs,
which is 76 to 196 ms, and the time before it [by the members' distance](../decisions/thrifty-commits.md#a-story-that-measured-the-distance).

**A wait of 300 ms for three disks** had to be called `lock_or_disk`. On `fd46961` that held with 37 of 60 seeds, and the others said `disk`. The story had been made to accept both. But
[the node was blaming the wrong peer](hedge-blamed-for-the-reserve.md). That is fixed, and the original is back word for word.

## The story of the founding

It killed three nodes 20 ms after they had adopted the first view, and started two. With 41 of 60 seeds it failed on `fd46961`. A view is synced within 40 ms, so it was often on neither disk, and the founding had not got beyond the
founder. The story was wrong to demand service then. It now runs 60 seeds, each with the original timing and again after the syncs, and starts the founder only if neither of the others has the view.

## The story of a late view after a crash loop

It failed with 3 of 30 other seeds. Its operator declared a disk lost in the very moment of its end, while its last packets were on their way, and a node that is heard from is rightly not taken for lost. The operator now says it again 100 ms later.

## Three stories of recoveries

Each has its first scene back, and passes. The former member in `holes/thin_recovery.rs` is away for both the shorter and the longer time. The half of a split in `holes/recovery.rs` skips no seed.
In `holes/disputed_commits.rs` the survivors again miss the old side's leap, beside the scene in which they hear it. Their copies then seem a year old, so that operator accepts the loss of older data.
