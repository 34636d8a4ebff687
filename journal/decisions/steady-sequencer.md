# Who becomes the sequencer, and how long it is waited for

## The problem

[At full size](whole-site.md), 27 nodes were the sequencer in six minutes. On 30 simulated nodes with long stalls, nine takeovers in 150 s showed a pattern. A replica of the tail took over from a stalled sequencer, and was relieved two seconds later. Or the sequencer called itself slow, and was relieved by whoever drew the lot first, which could be just as unsteady or at a distant site.

The stalls measured on 45 real machines last. Of the ten that were steadiest in the first two minutes, none spent over 0.7% of any later minute more than 25 ms into a stall, while several others reached 1 to 3%. So a node's record says something.

## What was changed

- A better placed node waits before it takes over: 30 ms for each thousandth of its packets that were late in about the last two minutes, and for each millisecond by which it is less central than a recent sequencer, up to 3 s. Better nodes therefore tend to come first, and a slow mark that passes meanwhile changes nothing. Nobody waits for a sequencer that it has heard to be stopping.
- A busy witness appoints a neighbour that answers its probes. It used to need one that it had heard within 25 ms, and behind gateways the nodes seldom talk to each other.

Neither adds a reason for a takeover. Adding the record to the remoteness was rejected unbuilt: a sequencer's own load makes its packets late, so the office would keep moving to idle nodes.

These are runs of 180 s on 30 nodes with 100 newest pages and 50 edits a second, under three times [the first fit](noisy-days.md) of the noise. They lack the wait for distance.

| seeds 1 and 2 | takeovers | operations missed, of 39,500 |
|---|--:|--:|
| before | 4, 3 | 173, 163 |
| with the wait | 0, 3 | 109, 174 |
| and with the wider choice of a neighbour | 0, 2 | 109, 155 |

That is little evidence, and the ring at full size was not run again.

**The wait by the record alone broke a story.** In one of the 48 seeds of `a_listing_is_always_calm_when_the_central_site_returns`, a steady node at the far site won the race, and had to be relieved three seconds later. Only 89% were on time then, where 90 are required. The wait for distance mends that.

**The steadiest node does not always win, and that is not mended.** In a story on 12 nodes, two of the three candidates at the central site had stalled for a fifth of half a minute. The steady one was chosen in three of four seeds. Late packets count the peers' stalls too, and an idle node gets too few to show its own. Counting late ticks instead chose the steady node in all four, but once only after a node at another site. Doubling the wait for distance then chose a shaky node in that seed. Both changes and the story are in the commits up to 6ba9e32d, which are not in effect. Under heavy noise every node waits the full 3 s, so the gain in the table may come from the wait alone.

## The sequencer's highest rate

In the simulator, only the sequencer had a donor's link and the processor of `--real-cpu`, and the other nodes had no limits. Twelve gateways sent transactions of five small keys, and 2,000 newest pages a second. Each row is one second of one run, without noise.

| offered a second | stamped | on time | their p99 | newest pages on time |
|--:|--:|--:|--:|--:|
| 10,000 | 9,998 | 100% | 201 ms | 100% |
| 15,000 | 14,983 | 100% | 227 ms | 99.95% |
| 25,000 | 20,155 | 76% | | 90% |

So it bears about 20,000, by estimated costs, and nothing was lifted. Questions from the replicas of categories were missing from that scene, and real processes were not tried.

**That the tail bears 10,000 edits a second is not shown.** Each of its replicas handles seven messages for an edit, where the sequencer handles two, which is 70% of a core by the same estimates. 30 nodes with those processors and wide links committed 8,400 a second and refused most of the rest, but all their nodes were busy.

## More patience lost

A first trial sat out 300 ms more of the sequencer's silence. Here the witnesses' patience of 130 ms was lengthened, and the sequencer was paused three times in 15 s. Each figure is the operations missed in one run on 18 nodes, with 300 edits, 300 pages and 200 newest pages a second.

| more patience | pauses of 250 ms | of 400 | of 700 | one death |
|---|--:|--:|--:|--:|
| **none** | 329 | 461 | 527 | 85 |
| 150 ms | 202 | 565 | 850 | 180 |
| 300 ms | 196 | 490 | 1,130 | 256 |

With the day's usual mix, the columns of pauses were 29, 28, 28; 82, 102, 99; and 94, 203, 250. So patience pays only for stalls of about a quarter of a second, and doubles the cost of a death. The longest of the 74,000 measured stalls took 200 ms, and a pause of 150 is sat out already. The patience stays.
