# Each recovery leaps by a length of its own

**The problem.** If both sides of a partition have a recovery that may lose writes, each [leapt by exactly a year](../bugs/leap-of-a-year.md), and they gave out the same revisions again. A watcher that went over from one side to the other missed changes without a word.
A random part of three days had been tried and undone, because it changed two documented figures and spoilt two tests. A model reviewing the promises at 5a8072a8 counted this among the silent wrong answers, which outweighs that.

**The fix.** The era's random id now sets the leap, between one and two years. The other side's revisions are then in one of two places.

- **In the span that this ring skipped**, if the other leapt less. Lossy ranges refused those already. But the two sides lose different ranges, so now every node refuses watches and reads there, whatever the range. Each node stores all the ring's leaps for that, in a row of its own.
- **Ahead of this ring**, if the other leapt further. A ring that has leapt cancels a watch from over a minute ahead, once the range's replicas have confirmed the present. Other rings keep the bound of half a year.

The refusal leaves out the first half year of a span, since a gateway's clock may have been ahead of the signers'. It also leaves out twice the history and a minute at its end, because for a short while the oldest readable revision lies there, and a quiet watch skips to it.

**What is left.** A foreign revision passes if this ring has come to the same time. With the default history that is 12 minutes plus the time since the recovery. The difference of two leaps has a density of at most one per year, so an hour after the recovery the chance is at most 72 minutes in a year, or 1 in 7,300.
That is calculated and not measured. `no_watch_goes_on_from_a_majority_whose_time_has_leapt_just_as_far` is expected to fail. No certain fix exists, since the request carries only a revision.

**The cost.** Revisions pass 2^53 after some 150 such recoveries, and no longer after 200. A reader's hold had its age taken modulo a year, and now has the stored leaps subtracted. Leaps of earlier binaries are not stored, so a reader's hold from before one of those ends at the upgrade.
Three tests of followers need both sides at one time, and now write that time into a stopped node's store.

**The tests** are `two_recoveries_at_one_time_leap_to_different_times`, `a_healthy_segment_answers_for_no_revision_that_its_ring_has_skipped`, `a_watch_from_a_leap_of_another_length_is_cancelled` and `no_watch_goes_on_from_a_majority_whose_time_has_leapt_as_well`, which used to be expected to fail.
