# A view that is chosen late seats a run that is gone

**How it was found.** The simulator's random runs found it.

**How it showed.** After the [witnesses](revived-views.md) were added, 2 of 2,560 seeds ended with a range that refused for ever, and
reported that witnesses object.

- In seed 1488, a twin proposed a view that seated it, and was destroyed. Eight seconds later another proposer had to finish that proposal.
  By then a second of the three members had a twin, and the third was rebooted before the first had got its seat back.
- In seed 1846, a spare was proposed for a seat, and left. Eight seconds after that the proposal was finished. By then one of the five
  members had been destroyed and one rolled back, and a third was rebooted before the repair.

**The cause.** Paxos obliges a proposer to finish whatever may have been chosen, however old it is. The simulator's budget of faults
counts only the views that it can see, so it had written the twin and the spare off. In the late view, a majority of the seats named runs that no disk
remembered. Those runs could have chosen a next view among themselves, for all that the others can tell, so the refusal is right. Before
there were witnesses such a roll call went on, and that is how former views were revived.

The ring said what was wrong, and [the operator's guide](../../docs/use/recovery.md#members-wait-for-witnesses-or-witnesses-object) says what to do if no later
disk will return. But the simulated operator never overruled a witness.

**The fix** is in the simulator, and changes no fault and no limit. It now keeps its own account of the runs whose disks were destroyed or rolled
back. Its operator overrules an objection only if a majority of the seats name such runs, one of those was seated late, and no member still has a twin. With `--only-kills` it overrules nobody. Any other objection
that lasts still fails the seed, and so does any write that is lost. Both seeds then pass, on the commit on which they were found.

**Why the ring cannot go on by itself.** Take the first schedule, and a second run that agrees with it until the twin's view has been accepted. There the twin hears so. It goes on with the second member while
the third is cut off, and new machines replace all three, one at a time. Then the twin's disk is destroyed and the second is rolled back, neither being a member any more, and the new machines are out of reach. The three
that are left have the same views, and witnesses that say no more than that later disks existed. To serve would be a wrong answer there, and refusing is the lesser evil here. Witnesses that kept whole views
could tell the two apart only if they had been in reach of the twin. `a_late_view_needs_no_operator` is expected to fail.

**Tests.** `holes/late_views.rs` has both schedules. Each demands the refusal, its reason, and every write after the operator's word.
A third story shows that the operator overrules nobody while a later disk may return.

**A late view could also seat a run that an honest disk had forgotten.** A disk lists only its last 16 runs that no view names. A candidate that went into a crash loop after its proposal
thus took itself for an old copy, and the range needed its witnesses overruled. It now notes the run in which it proposed itself, and keeps that until it hears of a later view. That costs
one small write for each candidacy. The test is `a_late_view_seats_a_run_from_before_a_crash_loop`.

**The ordeal of orphaned commits could break its own premise,** that no group loses its majority. In seed 2378 a late view took the vote from one of three members, and the ordeal crashed a second 90 ms later.
It now strikes only when no member's disk is in doubt. Its limit of ten seconds is the same.

**It takes no reboot, and no twin.** In `replay 55 --only-kills --nodes 5 --replicas 3 --faults leave,grudge,wipe,roll-back,suspicion,pause`, when it was found, a node proposed itself for a seat and was asked to leave.
It stopped with that proposal unfinished. Ten seconds later one disk was rolled back, its owner had to finish the proposal, and the group was left with one voter of three. A leaver now
[stays until its proposal is settled](leavers-that-are-missed.md), or else keeps its disk. In seed 167 the candidate's disk was wiped instead. A healthy group now [finishes such a proposal early](unfinished-views.md), which leaves
only the cases in which the next fault comes before the repair.

**A late view can also turn a plain recovery into one that ends the history.** In seed 2433, three of seven disks were destroyed, and the operator declared them lost, together with a dead spare. The survivors had to finish
that spare's old proposal, and in its view four of seven were gone. A recovery goes by the view that it ends, so it [gave up the history and leapt](given-up-history.md). No write was lost.
That is the safe choice, since the four are a majority that could have served. But the spare could have voted only after catching up from a survivor that had adopted the view, and none had, unless its disk had been rolled back since.
[Two rules that used this have failed](#two-attempts-to-keep-the-history). So it is a part of this open bug: a majority of the last view that served had survived, and its history was ended on a word that was given before the late view was chosen.
The simulator's check of the ring's time had allowed a leap only after an overruling. It now allows one for a range in which it has itself seen a late view most of whose disks its operator has declared lost. `a_late_view_does_not_make_a_recovery_end_the_history` is expected to fail.

**The cost** is one of the witnesses: these schedules need `torc recover --overrule-witnesses`, where they once needed a plain recovery or nothing.

## Two attempts to keep the history

Both changed only `may_lose_writes`, and with each `a_late_view_does_not_make_a_recovery_end_the_history` kept its history. Each then let a history go on from which an acknowledged write was missing, so neither was kept.

1. *A lost newcomer's seat keeps its past if its predecessors are left.* But the newcomer can catch up from its predecessor and the other lost members, and serve with them, unseen by the members that are left. The promises
   of those show nothing of it. The story is `a_recovery_ends_the_history_if_the_newcomer_has_served_unseen`.
2. *The same, but only for a view that a recovery has itself had to finish,* with a surviving majority that was still in the view before. The newcomer had then not caught up, and the first story passes. But if the
   nodes that were declared lost are only cut off, it can catch up from its predecessor afterwards, before the recovery's own view is chosen. The story is `a_recovery_ends_the_history_if_a_late_view_has_served_since_the_operators_word`.

Both stories stay, and pass. A safe rule needs the survivors, the predecessor included, to promise on their disks that they will never be that newcomer's source. That would be a new part of the rules of views, with a record, a message and a model of its own,
and it would leave a newcomer that returns after all without any source. It has not been built. Until then the recovery errs on the side that refuses.

## Finishing at once, and counting the newcomer

Every change of members has a point after which the newcomer counts, and it may die just before. What torc could mend was the wait: a dropped proposal lay for ten seconds, while an ordinary death is repaired in two.
The members now probe a proposer that their accepted view would seat, and finish its proposal as soon as they suspect it or hear another run of its node. A shorter timer would not do, since a live proposer may be silent for
nine seconds while witnesses sync. The test is `a_proposal_is_finished_as_soon_as_its_proposer_is_suspected`.

The rest is now a stated limit: a disk counts as a member's from when a view that names it is accepted. The simulator's budget of faults counts it so, and the excuses that are described above are gone. Its operator overrules no witness,
and no random run may end a history for a late view. The four stories that are expected to fail each lose a majority of the accepted view while they keep it from being finished, so they stay.

To keep the old view in force until the newcomer has confirmed the new one would only move that point. The confirmation can be as late as the proposal was, and the newcomer's disk can be lost while it travels. So that was neither modelled nor built.
