# A learner stopped the writes of a segment with slow syncs

**Where it was found.** In commit `fd46961`.

**How it showed.** Four members voted and the fifth was catching up. With syncs of 60 ms, 1 of 100 puts succeeded, after 6,000 aborts. With
the fifth member simply down, all succeeded.

**The cause.** A coordinator gives up early on locks that are contested. It took any member that had been heard from without granting for a
sign of that, a learner's prompt refusal too. The early deadline allowed nothing for the disks, so it passed before the voters had answered, and every retry ended in the same way.

**The fix.** Members that only decline are no contest, unless too few are left for a majority. The deadline allows for two syncs. Since the
coordinator's disk may be faster than the members', it also grows by a quarter of the time that has passed since the first attempt.

**The tests.** `holes/slow_syncs.rs`.

**The cost.** A transaction that is really contested keeps the locks of a minority a little longer before it tries again.
