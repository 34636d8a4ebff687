# A node that ran through an outage ended the history and every hold

**Found by** a model testing the clients at 363cd6d6.

**How it showed.** All nodes were down for longer than the history, while a gateway ran on. When they came back one by one, every earlier revision was compacted, and a hold was gone. With three of five down, connected watches of a quiet range were cancelled as the majority returned.

**The cause.** History and holds expired by the ring's time, which one running node keeps going. A node prolonged them when its clock jumped, but not just after its start, when it could not tell the ring's outage from its own. The survivors' clocks never jumped at all.

| option | why not |
|---|---|
| Prolong at every start. | Each returning node would stop the whole ring's collection for a window, which under churn is for ever. |
| Stop the clock of a node that is cut off. | Ceilings, descriptors and the floors of transactions all wait for that clock. Members that hear each other but cannot vote would not count as cut off. |
| Let a node that was cut off spread a hold. | One gateway on a laptop could keep days of history in a healthy ring. |
| **Expire by the time at which some group last had a majority.** | Chosen. The others were not built. |

**The fix.** A member that votes, and has just heard a voting majority, sets its *served timestamp* to its clock. Packets carry that, and history and holds expire by it. If the member finds a gap of over two seconds, nobody in that majority knows of any service in it. It then prolongs the history and every hold by the gap. Whoever merely hears a later served timestamp was away itself, and prolongs nothing, unless its clock jumps too. Its side of a partition may then have been serving by an earlier time. It prolongs everything, but a hold that a compaction has passed already then only keeps the versions, since the other side may have refused them.

That evidence also lets a requested hold go on outranking a `Compact`, which [had stayed open](holds-without-end.md). A survivor stores its served timestamp together with any time that it logs during an outage, or its next run would vouch for that time. Mending still gives up damaged history by the clock, since the damage may be why nothing serves.

One segment's outage needed two more rules, because the rest of the ring rightly goes on:

- A replica that is new, or whose group has had no majority, serves for up to 30 s before it raises its history GC timestamp by more than half a window.
- A sweep that waits for a silent segment reads on in its other segments every quarter of a window. Previous values are read just before a batch's first change, and not at its beginning.

The first version of that sweep took the silent pieces out of its range with a function that needs them to overlap it, and did not end. The story for it showed that.

**The tests** are in `testing/sim/tests/outages.rs`, besides `the_history_outlasts_an_outage_through_which_a_gateway_runs` and `a_hold_that_is_not_renewed_outranks_a_compaction_after_a_long_jump`.

**The cost.** Two or three bytes in each packet, and one optional row in the table `Meta`, which older releases ignore. A spare or gateway sees a hold end a few seconds after the members do. A majority that comes back cut off from a serving ring prolongs its holds too, so a compacted revision that had been held can be read again, rightly, for up to five minutes.

**What remains.** A watch whose own node is cut off from a serving ring for longer than the history is cancelled, since nobody can tell any more that its range was quiet.

## Two regressions

A model testing the fix found the first on real processes. It suspected the second, which has shown only in the simulator.

**Stalled sweeps filled the readers' memory.** Thirty watches that spanned a lost segment each gathered 16 MiB from the busy ones, and large reads of healthy keys at that node failed. The extensions of a sweep now end at 2 KiB of changes, since only a quiet range needs them (`watchers_that_wait_for_a_lost_segment_gather_little_from_the_busy_ones`).

**A member took its own stall for the ring's outage.** After a pause of just under two seconds its served timestamp was over two seconds old, and what the others had said before the pause still counted as fresh. Such pauses in turn kept the history from expiring. A gap now counts only if the majority's own clocks had got that far when they were heard (`short_pauses_of_one_member_after_another_prolong_no_history`).
