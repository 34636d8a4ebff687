# Refusing only for a queue that stands

## The problem

A model testing stalls at 5a8072a8 found that admission control caused most misses on real machines. The [windows](windows.md) took every stall and all jitter for overload. Nodes then called themselves overloaded, hedges stopped, and edits were refused on links that were a tenth full. A longer route between the sites counted as a queue for up to a minute. A model testing rushes found the opposite fault too: under real overload, 16% of the edits were saved while 77% of the reads were answered.

Unless it says otherwise, each figure is one run of `torc-sim days`, whose results do not depend on the machine's load. Runs of the same scene differ by up to a third in a rush, so small differences there mean nothing. The scenes:

| scene | flags |
|---|---|
| stalls | `calm --nodes 24 --links 100 --real-cpu`, with the harsher stalls of the first trials, through the nodes. Requests that met a stall of their own node are counted apart. |
| jitter | The same with [the fitted noise](noisy-days.md), through gateways |
| route | The same without noise. The sites are no distance apart for three seconds, and then as usual. |
| cores | `rush --nodes 12 --bottleneck processor --overload 2` |
| links | `rush --nodes 12 --links 20 --segment-kib 500 --mix read=678,page=56,recent=19,edit=47 --bottleneck link --capacity 1400`, with `--overload 2` or 4. It has 83 segments. Without refusals, 94% of 1,400 operations a second were on time, and 61% of 1,680. |
| floods | `read-flood` and `write-flood` on 24 nodes, for 8 s |

A rush's result is two percentages: all operations on time, of the capacity, and edits on time, of their share of the capacity.

## Two designs

**A** keeps the windows, and narrows them only for a standing queue. **B** has no windows. The owner of each core, link and disk sheds by the age of its own queue. B was built twice. In B1 the owner declines new work itself, and refuses a share of its own clients. In B2 it advertises that share, steered as PIE does, and coordinators refuse it at once. Both had A's test for a standing queue.

| | before | A | B1 | B2 |
|---|--:|--:|--:|--:|
| stalls, on time | 97.55% | 99.29% | | |
| route, on time | 80.7% | 99.99% | | |
| cores | 97, 75 | 91, 87 | 4, 1 | 79, 65 |
| links, twice the capacity | 169, 174 | 167, 186 | | 127, 143 |
| links, four times | 124, 29 | 113, 110 | 13, 1 | 119, 121 |
| the same through gateways | 198, 36 | 166, 170 | | 127, 95 |
| full disk writes | 194, 106 | 194, 110 | | 181, 25 |
| full disk reads | 189, 144 | 182, 161 | | 161, 105 |
| the site beside a flood of reads | 99.6% | 99.6% | 31.8% | 79.1% |
| the site beside a flood of writes | 98.7% | 99.1% | | 61.3% |

With nothing ever refused, the stalls had 99.30%, so A leaves nothing to gain there. But then the links collapsed: offered 1.4 times their capacity, they served 29% of it on time, and were still at 62% some seconds after the rush. A's column comes from several stages of the work, and B2's flood of writes from before the exception for a node's own work, when A had 92%.

**A won.** B1 fails because a declined read has already cost its link and its core nearly everything, and is then sent to another member. B2 holds its own in a general rush of the links. But a share cannot tell a flooded segment from its neighbours, and nothing bounds what is in progress while the share settles. B2 had three settings tried, and A dozens, so B2 could surely do better in a rush, though not beside a flood. B2 is a1aa1d28, which was written anew from the trial and only compiled. B1 differed from the trial in two lines, and is not kept.

## What each part of A gains

- **The shortest delay of 200 ms** decides whether a queue stands. In the stalls, windows closed 29 times before and once with it. With 100 ms they closed 6 times, and 99.12% were on time.
- **Work that piles up counts at once.** Waiting 200 ms let a flood build a backlog of seconds, and the site fell from 99.6 to 91.0% beside reads, and from 98.7 to 92.1% beside writes. The thread's processor time tells work from a stall, and with it the reads' figure was 99.5% again. The simulator now reports that time, as the real driver did already.
- **The link's quickest eighth** must meet the delay. With the median alone the route had 71.9%.
- **Delays are believed for twenty times as long as a queue has stood.** A fixed two seconds let the window swing, and left 59 to 65% on time beside a flood of one large value, on three seeds. Twenty seconds gave 74 to 77%. Steering by the shortest delay alone cost the links at four times their capacity about a sixth of what they served. Believing every delay for as long as a window is narrowed kept windows shut under twice the fitted noise, where 900 to 2,200 misses were put down to overload. With this rule and the quickest eighth together there were none, in shorter runs.
- **Dividing the window by the delay's ratio to its aim** acts at once, where the old rule only integrated. On the links at four times, it took 66, 44 to 87, 68.
- **One wait in vain shortens all waits** at that node, where each segment used to find out by itself. Two seeds on those links went from 79, 58 and 64, 38 to 109, 85 and 85, 58.
- **Separate windows for reads and writes** took the same links from 168, 58 to 143, 162. The total falls because an edit costs as much as several reads.

The options for the last were these. A fixed window of eight times for writes lets a flood of writes push reads down to an eighth. Weighing each segment by its usual load gives the tail only 1.3 times the room on twelve nodes, and knows nothing in a ring that starts overloaded. Those two were only calculated. Giving the wider window to whichever kind causes less of a node's work needs no history. A limit of 16 times in place of 64 did worse: 93, 86 and 80, 72 against 108, 105 and 87, 82.

## What failed

- **Taking the quickest eighth of all recent peers** made the link blind behind gateways. Members then seldom time each other, and two untimed peers counted as prompt. The links had 106, 64 through gateways, against 189, 176 with the median. Only timed peers count now.
- **Three times the quickest eighth, for 100 ms,** still closed a link's window 13 to 15 times in the jitter. Now that happens 1 to 7 times, with no miss put down to it. Those were not traced.
- **Believing a link's delay at once when its bytes surge** was meant for the flood of a large value, whose onset was wrongly blamed. It gave 54 to 63%.
- **Holding popular pages to their replicas' windows** gave 128, 136 and 102, 101 on the links, against 119, 131 and 89, 90. But a quarter to a third fewer newest pages were on time.
- **Replacing the gateways' usual load by a fixed curve** would have deleted a file. The best of five curves had 132, 98 against 151, 135.
- **Ranking overloaded members by how overloaded they are,** and a lower aim for narrow windows, gained nothing clear.

## The finished rule

These are of ef88f4a1, before point reads asked all five members. The jitter had 99.77, 99.76 and 99.83% on time on three seeds. With the test for a standing queue and the other changes switched off, one seed had 97.82%. On two seeds, the cores served 91 and 99% of their capacity on time. The links at four times served 126 and 97% through the nodes, and 180 and 108% through gateways.

Twelve real nodes in the dev profile had links of 20 Mbit/s, and their traffic rose from 800 to 2,400 operations a second for 20 s. They shared four cores with their clients, on a machine with a load of 100 to 250. Even at 800, only 91 to 92% were on time.

| in the rush | edits saved | all on time, in spans of 5 s |
|---|--:|--:|
| 5a8072a8, one run | 13 to 14%, after 32% in the first span | 16 to 22% |
| ef88f4a1, two runs | 59 and 61%, with 57 and 63% of the reads answered | 11 to 19%, and 13 to 22% |

**So edits keep their share, but the aim of 80% of the capacity on time is missed on real links.** About 450 operations a second were on time, where the calm ring had 730, and two thirds of the answers were late. The likely cause is that a narrow window aims at a queue of 30 ms, which these links' reads cannot spare. That was not tried on real processes. Nor were stalls, full cores or full disks.

## Many nodes on full cores

At peak on 25 nodes that fill 32 cores, 5a8072a8 had 92 to 97% on time. With this work and the new reads together, three runs had 44 to 62%. Reading found three causes here, and none was measured by itself.

- A thread that waits for a core still has some prompt timers, so its queue seldom stood. The driver now says when the thread waits for over 40% as long as it runs, and every lag then counts, as before.
- The old windows ended a mild overload by refusing a third of the edits, which cost 2% of the operations. With writes favoured, the reads' window had to fall below four, where it aims at twice the lag. Full processors now hold writes to a window of four. That gives up part of the edits' share in a rush of the cores, so the figures for the cores above are too high.
- Dividing the window at each long wait for a core refuses reads, and is left out in that state.

Seven nodes on eight cores of a busy machine could not tell the versions apart. At 14,000, 17,000 and 20,000 operations a second, 5a8072a8 had 81, 75 and 67% on time, and ef88f4a1 had 73, 73 and 75%. With the first two changes, two runs had 67, 68 and 54%, and 87, 74 and 72%.

## What remains

- At four times the links' capacity, a quarter of all requests are still answered late, and an earlier stage had only 74, 50 on a second seed (88, 20 before). Single links stay full for seconds while their windows are nearly shut. The cause was not found.
- A rush of the cores with stalls for 15% of the time had 50, 28, against 57, 21 before.
- A flood of writes that comes to share a majority with the tail costs half of the edits, before and after: 96.4 and 96.3% in one run each.
