# A late view makes a group wait for a lost disk

This bug is open. It is one more form of [a view that is chosen late](late-views.md).

**How it was found.** It was found by the simulator's random runs.

**How it showed.** At commit 7c4a092d, `torc-sim replay 263 --leases` ended with "nodes were only killed, but an operator is needed". A spare proposed itself for one of five seats, and its disk was rolled back before the
proposal was chosen. One member was then rolled back and another wiped. The other three were a majority that had only been killed. They had to finish the spare's proposal 25 seconds after it was made, and it took the seat of one of them.

**The cause.** In the late view only two of the five members could vouch for their disks. Its next change therefore needed a roll call, which every member must answer, and the wiped one never would.
The refusal is right. For all that the two can tell, the spare's lost run and the other two disks had formed a majority and gone on without them. The simulator's demand is right too, since the view that served
never had more than a minority of lost or old disks. Its check is unchanged, so a random run that meets this schedule fails.

**Why it is not fixed.** Paxos obliges a proposer to finish what may have been chosen. A member with an old disk cannot put that off as a tidying change can, since it needs a new view to vote again.
To leave the newcomer out of the count would take the promise that [the attempts to keep the history](late-views.md#two-attempts-to-keep-the-history) lacked. No fix was tried for this form.

**The tests** are in `holes/late_views.rs`. `a_late_view_does_not_make_a_group_wait_for_a_lost_disk` is expected to fail, and fails in the same way at commit ed8d914, before the seed did.
`a_group_that_a_late_view_has_left_waiting_is_recovered_with_every_write` shows that a plain `torc recover` of the lost disk ends the wait, and that no write is lost.

`torc-sim replay 42004233` fails in the same way on `4606ac2`. After all nodes have restarted, three intact members finish an old proposal, which gives one of their seats to a run whose disk has been wiped.
