# A read of one key asks all five

## The problem

A model testing at 5a8072a8 timed ideal reads between 45 real machines. With the nearest three and a hedge, 99.5 to 99.6% were within 90 ms from a random node, and the far site had no time for a second try. The code knew that, and had gathered precautions: a fourth member at its last useful moment (`keep_within`), all members for a hot key beside a slow one (`asks_all`), a distant reserve while a site was away, and two rules about which reserves send the value. Each needed true distances, and covered one stall.

Distances were also wrong for good after a change of route, since a peer's shortest round trip never rose.

## What was built

- Between distant sites, a read asks every member that is not away or overloaded. The nearest sends the value.
- If the value is 20 ms later than its distance, the two nearest others are asked for it too. Their answers without the value keep counting meanwhile, so a value that is only a little late costs no second round trip.
- While every site is within a third of the read's budget, a hedge is in time, and three are asked as before. So a ring on one site sends no further message.
- The precautions above are deleted.
- A distance is the shortest round trip of the last two periods, each of at least 3 s and 8 samples. That holds for peers and for sites.

No rule of reads has changed: each counted reply is one member's answer to this call, in this view. So no model was changed.

**Disks.** A member that is not asked for the value answers from memory, unless the key was written in the last few seconds. So five cost the disks what three did. Only the requests for late values add reads, and they come out of the budget for hedges. That also bounds what large values cost, which are late by their size.

## In the simulator

These are runs of `torc-sim days calm --nodes 24 --links 100 --real-cpu --churn 0` through gateways, with 3,250 operations a second, and with the first trial's rule that only a standing queue closes a window. The noise was [the first fit](noisy-days.md), which is about half of today's. "Three" is the new code with the two further members left as reserves.

| | late reads of 83,000, seeds 1 and 2 | the same of 55,000, at twice the noise | requests for late values there | a node's packets a second | its Mbit/s |
|---|--:|--:|--:|--:|--:|
| three | 44, 66 | 229 | 7,600 | 1,702, 1,682 | 12.1, 12.0 |
| five, value late after 10 ms | 8, 7 | 38 | 25,800 | 2,020, 2,006 | 12.7, 12.5 |
| the same, without the budget | 8, 7 | 31 | 28,200 | the same | the same |
| **five, after 20 ms** | 3, 4 | 62 | 11,600 | 1,983, 2,008 | 12.2, 12.7 |
| five, after 30 ms | 1, 8 | 41 | 7,300 | 1,993, 1,985 | 12.4, 12.3 |
| five, after a quarter of the time to spare | 5, 1 | 46 | 12,900 | 1,995, 1,979 | 12.4, 12.4 |

The requests include about 3,000 for the values of pages. So five cost 18% more packets than a bare three, and the patience hardly matters. 20 ms leaves the far site 30 ms for a second sender's delay, and needs under half the values of 10 ms.

## On real processes

`torc-lab day calm --nodes 12 --gateways 1 --rate 1500` ran alternately with 5a8072a8 and with this change on top of it, with TLS and without stalls. The eight cores also ran other work at idle priority, and the nodes waited for one a tenth of the time, so small differences mean nothing.

| | 5a8072a8 | five |
|---|---|---|
| a node's packets a second, both ways | 1,976, 2,034, 2,010 | 1,976, 2,040, 1,977 |
| Mbit/s that it sends | 8.9, 9.5, 9.0 | 8.3, 8.4, 8.2 |
| the servers' µs for an operation | 987, 1,101, 1,013 | 952, 968, 1,114 |
| the gateways' | 484, 501, 477 | 468, 478, 521 |
| on time, % | 99.98, 99.96, 99.99 | 99.95, 99.99, 99.98 |

No cost shows. The likely reason is that the old precautions often asked a fourth member, with the value. One earlier pair at 2,550 a second had 3,162 packets and 1,053 µs with five, against 2,754 and 774. But the old binary met busier cores there, and so took longer turns.

## Wrong guesses

- **Leaving out doubtful members** seemed free, and lost the whole gain. On 30 nodes under the first trial's noise it had 99.69%, where the old code had 99.74% and that trial's five 99.77%. Under jitter some member is nearly always in doubt, and is back before the request arrives.
- **Choosing the further senders by the first order** passed over a local member on probation, for two that were 60 ms away. A dump of the late reads showed that in about a third of them, although that member had answered already. Now an answer clears it, and the nearest is taken.
- **A site's distance as an average of its peers' shortest round trips** was blamed when a gateway still asked three, 45 s after a change of route. But periods for sites did not mend that story, and a link's window that no longer takes a longer route for a queue did. Sites keep their periods all the same, since a peer that is seldom probed would keep the old distance for minutes.

## What is left

With today's noise and these nodes' share of peak, 0.13 to 0.16% of the reads were still late in two runs, before the last change above, and an ideal read never was. Two in five of them had their value and lacked a third answer. Many traces blame a writer, for which a distant replica has to ask the sequencer.

## Load is no distance

At first a queue that stood for six seconds counted as distance. By the code, a ring on one machine with full cores would then take its sites for distant, ask five, shorten its turns, and so add to its own load. Distances now rise only while the round trips within the node's own site are under 6 ms, and that round trip is subtracted from the distances of sites. A unit test shows the rule. The version without it was not measured here.

`scripts/cost 7 16000 26000`, on eight cores and for 6 s each, then had 98.6 and 62.1% on time at 248 and 266 µs an operation. 5a8072a8 had 61.0 and 41.1%, at 310 and 290 µs. Those are single runs on a busy machine, minutes apart, and the first includes other changes to the windows and to placement. So they show no collapse, and no more than that.

The days of breaking news, poor disks and a lost site have no comparison with the old code. With the new code, 24 nodes at their share of peak had 98.0, 99.8 and 98.4% on time in one short run each. Most misses of breaking news were reads behind a writer.
