# The simulated days before release 0.2.0

## The question

Which of the site's days meet their targets in the simulator? No real machines were to be had, so these figures say nothing about cold disks, slow copies or starved hosts.

## The figures

| ordinary day on 396 nodes | flags of `torc-sim days ordinary --nodes 396` | on time | floor |
|---|---|--:|--:|
| work takes no time, and links are unlimited | `--warm-up 8 --seconds 6` | 99.935% | 100% |
| donors' links and cores | `--links 100 --real-cpu --warm-up 12 --seconds 6 --seed 1` | 99.901% | 100% |
| the same, and churn happened to kill the sequencer | `--links 100 --real-cpu --warm-up 20 --seconds 8` | 98.996% | 99.999% |

The other days ran as `torc-sim days DAY --nodes 24 --seconds 18 --warm-up 6 --seed S`, for seeds 1 to 3. Each run has at least one departure, which is far more than the true churn. None had a wrong answer.

| day | target | on time, % | floor, % | runs that meet it |
|---|---|--:|--:|--:|
| `ordinary` | 99.9% | 99.93, 99.89, 99.96 | 100 | 2 |
| `slow-disk-tail` | 99.9% | 99.94, 99.93, 99.91 | 100 | 3 |
| `packet-loss-tail` | 99.9% | 99.97, 99.94, 99.94 | 99.996 to 100 | 3 |
| `pause-tail` | 99.9% | 99.89, 99.92, 99.94 | 99.99 | 2 |
| `power-loss-tail` | 99.9% | 99.93, 99.92, 99.94 | 99.99 | 3 |
| `power-loss-sequencer` | 99.9% | 99.76, 99.86, 99.82 | 99.99 | 0 |
| `bad-hour` | 99.9% | 99.96, 99.95, 99.97 | 99.997 to 100 | 3 |
| `weak-donors` | 99.9% | 98.85, 99.47, 98.68; 99 requests failed in the last | 100 | 0 |
| `broken-link-ab` | 99% in the worst 10 s, and no failure | 94.3, 93.5, 95.4; 0, 6 and 140 failed | 98.9 to 99.1 over the day | 0 |
| `broken-pairs` | the same | 99.93, 99.96, 99.89; none failed | 99.995 to 100 | 3 |
| `lost-site-a` | 99% in the worst 10 s | 99.81, 99.79, 99.75 | 97.3 to 97.5 over the day | 3 |
| `loss-everywhere` | 99% | 97.8, 96.6, 96.7 | 99.9 | 0 |
| `breaking-news` | 99.9% | 96.7, 98.2, 96.5 | 100 | 0 |
| `bots` | 99.9% | 99.83, 99.81, 99.82 | 100 | 0 |
| `rush --overload 2` | 80% of the capacity on time, with edits in their share | 133, 124 and 125 of the nominal capacity; edits about 61, 109 and 110 of their share of it | 100 | 2 |

The first and third runs on 396 nodes are of `ba9b2b15`. The second adds the threads' meter, the rule for [a full core](../bugs/tail-on-a-full-core.md) and sixteen moves at once for every host. They differ in seed and length, so **they do not show what those changes gain.** Each took 20 to 45 minutes of a core, and one more was stopped for lack of time. The small rings are `162b8e79` with the changes that were kept, which do nothing on those days.

## Where the misses are

- **Reads that wait for a writer of their key** are the largest cause on 396 nodes while the sequencer stays: 106 of 330 misses, and 202 of 499. They are also 2,486 of the 3,027 misses of breaking news with seed 1. Only a change to the rules of reads or commits would remove them.
- **The sequencer does not stay.** With donors' links and cores it was relieved, as worse placed or less healthy, every three to seventeen seconds, at times by several rivals at once. The run that missed had three takeovers in its eight seconds, and newest pages were its largest loss. The run that met the target had none in its six, and four in its warm-up. The cause was not traced, and it is the first thing to look at.
- **Popular pages fill links.** Single replicas sent 68 and 95 Mbit/s, nearly all of it rows, after 12 and 20 s of traffic. The tail's replicas received 24, and the sequencer sent 27.
- **The changes of view after a split of the tail seem to make about a hundred edits late** at the far site, to judge by one second of a run on 72 nodes with all of peak's edits. A simulated node holds about 5 MB, so that happens every half minute and not every several minutes.
- On the days with a broken link and with loss, most misses are reads under `read/round_trip`. With weak donors they are reads that wait for a weak node.

## Collectors on steady machines lost

Behind many gateways, [three neighbours of a replica](collectors.md) read the newest page for their site, and they are chosen for having little work. The guess was that they are often machines that stall. `79624540` prefers those whose timers are punctual, and drops one that is later than most.

These are the operations missed, in one run each of `torc-sim days calm --nodes 36 --gateways 8 --churn 0 --seed 1`.

| further flags | by work | by timers |
|---|--:|--:|
| `--real-cpu --seconds 25 --warm-up 15 --mix read=50,recent=400,edit=150` | 89 | 91 |
| `--starved --seconds 14 --warm-up 10 --mix read=50,recent=600,edit=200` | 97 | 423 |

It was taken out. So with many gateways, about one newest page in a hundred is still late.
