# Repairs kept choosing spares that lose packets

**How it showed.** A member died in a simulated ring of twenty, in which 60% of the packets between the members and all spares but one were lost. In 8 of 24 seeds the group was still short after two minutes, and in one after twenty.

**The cause.** Nothing was stuck, but nothing was learned either. Five of six round trips to such a spare fail, so it hardly ever finishes a catch-up. But one answered probe clears it of suspicion, and an offer that
came to nothing is forgotten after two seconds. Ties between candidates are broken by a fixed hash, so some lossy spare nearly always stood ahead of the sound one.

**The fix.** The failure detector notes when a peer answers again after it has missed enough probes to be suspected. For `steady_after` from then on, that peer comes last among the candidates that are as well placed.
This is only a choice among nodes that could all be seated safely. All 24 seeds are now whole after 6 to 63 s.

**The test.** `a_repair_finds_the_one_spare_whose_packets_are_not_lost` is in `testing/sim/tests/holes/stalled_repairs.rs`.

**The cost.** A node that has been down or cut off for two seconds is passed over for two minutes, if another is as good. Two stewards may disagree about that, and outbid each other once.

## What stayed open

If the only sound spare would crowd a site, the lossy ones still went first, until [a later change](stuck-seats-and-timeouts.md).

We tried to rank a node below all others once it has reappeared five times. Eleven of twelve seeds were then whole within a minute. But a steward knows little of a spare that it does not watch, and soon moved the seat
to a lossy one again, for the sake of the spread. Six of those eleven groups were short for over 450 of the next 600 s. So that was not kept. A cure would have a candidate prove its lines to all the members before a sound member makes way for it.

A lossy spare that had got a full seat also used to keep it. That is [mended separately](stuck-members.md).

The ring does not hide such a stall. The members' `stalled_secs` went on rising through a dozen changes of view, to 1,199 after twenty minutes, and `torc status` calls for a person at 900. The same holds if no spare is sound.

**A lossy site seemed to be away.** Where only a spare that crowds a site is sound, 38 of 480 seeds took over 120 s to mend the group. The first guesses were wrong: letting idle nodes take seats made no difference, and the
shorter wait for a silent source mostly moved the slow seeds about. In the traces, the lossy site fell silent for a second by chance, and then counted as away for a minute or more, since most of its nodes are always doubtful. The repair waited for it, and the
time for which the group had been short began anew. Now a node that has been heard counts as back ten seconds after the first, and that time only pauses. Of the first 80 seeds, 7 failed before, 6 with the pause alone, 1 with heard nodes counting at
once and no pause, and none with what was kept. Of all 480, 14 still take 120 to 200 s. They were not traced, but in other slow seeds a lossy holder was given its seat back. In 6 of 60 seeds, with or without this change, the mended group is short again for over 300 of the next 600 s.

## Judging the line

One answered probe cleared a node, and its trouble counted fully only at a steward that had seen the group stay short. A steward also cannot know the candidate's lines to the other members. So the detector now keeps two more things.
A peer that has missed a probe is probed until it has answered six in a row. If it falls silent three times before that, its line is lossy. An outage counts once, and is forgotten after 3 s.

The table is for the harder story, in which the only sound spare crowds a site.

| | seeds | median | slowest |
|---|--:|--:|--:|
| Before, as above | 480 | | 14 took 120 to 200 s |
| A candidate takes a voter's seat only while most members answer its probes, and missed probes count as being out of reach | 96 | 39 s | 156 s |
| Also, a lossy line is the gravest drawback at once, and a lossy holder is not invited back | 200 | 18 s | 76 s |

The cost is that a holder which was cut off, and not restarted, returns about 3 s later. A finished copy waits and is not dropped, since a copy may itself make probes late.
At first the seat of a lossy holder was filled at once. An existing story showed that this cost a bulk copy for half a minute of trouble, so it is now waited for as long as an absent one.

With that, 300 seeds of both stories were whole within 70 s, and one was short again for 36 of the next 600 s. Every unproven contact was probed at every tick, which in a starved ring is all of them.
Now two are, and the slowest of 200 seeds takes 67 s.
