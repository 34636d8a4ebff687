# Stuck seats and fixed timeouts

**The problem.** Nine known issues came from fixed timers and retry limits, or let one segment's outage reach others. Each had a test that was expected to fail. We asked of each whether an ordinary
day on donors' machines can meet it: 400 machines at three sites, of which 10% depart each hour, with disks of 1,000 operations a second, and one sick machine with a tenth of that or 5% of its packets lost.

## A stuck seat goes to another node

**A member without progress.** A member was replaced if its catch-ups [kept failing](stuck-members.md), but not if they hung. One machine with a broken line is enough for that. Failures are no longer counted. A learner is stalled unless,
within 15 s, a chunk has brought rows or led on to another, or a wipe has run. After 35 s of that its seat is offered, whatever the cause. The wait goes on in later views, since a busy segment splits more often than that.

The cost is that a catch-up whose first chunk takes over 35 s loses its seat although it would have ended. That needs a line or a node so busy that another does better, and each such replacement doubles the wait.
Attempts that fail but go on bringing chunks were [mended later](catch-ups-that-only-seem-to-advance.md).

**A group that stays short.** Spares that [lose most packets](lossy-spares.md) went before a sound one that would crowd a site. An earlier trial ranked nodes down once they had vanished five times, and the steward then gave the seat
back for the sake of the spread. Now the group's state decides. Once it has been short for 35 s, with a majority and no site away, having been out of reach is the gravest drawback, until the group is whole *and* well spread.
Repairs and moves for the spread compare the same drawbacks, so the move back stops too. In the earlier trial six of eleven groups were short again for over 450 of the next 600 s.
`a_crowded_group_does_not_give_its_sound_member_up_for_a_lossy_spare` allows 60.

The cost falls on small rings. If a copy takes over 35 s, and the only well-placed spare was away within the last two minutes, a site can be crowded until those have passed.
We did not build a proof of the candidate's lines to all members, since that would be one more stage of every move.

## Timeouts follow what is measured

**Slow syncs.** Only a phase of a change of view [grew with the syncs](repair-with-slow-syncs.md), and only with the proposer's own. Now the same overrun also stretches a heartbeat's lifetime, the wait for witnesses, and a catch-up's first question.
A sync counts only as far as the one before it was as slow, so a single stall stretches nothing. That replaces the separate cap for rival proposers.

Our first guess was that the change of view was the only obstacle, so the steward put its overrun into the invitation. Repairs with syncs of 4 s still did not end, because a source's status waits for a sync too, and the learner gave it 3 s.
So every packet carries the overrun, in one byte, and a timeout takes the largest of the group. That also serves an idle spare among busy members, which is the likelier case. Below 500 ms nothing is stretched.

**A crowd at a lock.** A join was refused after five retries, even while others got in. The count now begins anew whenever a call in the same line has joined. A lasting overload is still reported.

**Members that decline.** An attempt to lock that only met learners counted as a conflict, and was repeated with ever longer waits, while it held its locks in healthy segments. It now counts as a missing majority,
so the next attempt [reads there first](outage-of-the-residues.md).

## What was left, and why

| issue | why an ordinary day does not meet it |
|---|---|
| [Orphans after a power cut](syncs-of-a-start.md) | A start waits for six syncs. They take 3 s only at 500 ms each. At about ten operations a sync, a donor's disk needs 10 ms, and a sick one 100 ms. |
| [A late lease](lease-late-after-move.md) | All five replicas must stop within 30 s. After one departure, each of the other four follows that soon with a chance of 1 in 1,200. An operator who removes machines in a hurry can bring it about. The lease never ends early. |
| [A cover's root](cover-root-outage.md) | It needs a range without a majority, which [the model](../../docs/promises.md#durability-under-churn) gives less than once a year. Either writers or readers must wait then. |
| [A watch behind a stuck one](requests-behind-a-stuck-create.md) | The same. etcd's clients match the answers by their order, so no timer would help. |
| [A first attempt that locks for 1.6 s](outage-of-the-residues.md) | The same. |

The model counts losses that need `torc recover`. A majority that is only paused or cut off has these effects too, for as long as that lasts.

We tried two cures for the last. One gave up once a majority had missed a series of probes, but a coordinator sends such a series only to its partners. The other gave up after 0.8 s if a majority was doubtful, but members
that cannot hear and still send are never doubted. To halve every first attempt's patience would abort writers that wait for slow disks or for a lock, and would only halve the delay. None was kept.
