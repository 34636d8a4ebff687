# Windows

## The problem

Nine controls dealt with overload, and two of them did the work. A *concurrency limit* bounded all of a coordinator's requests once any
peer reported strain. *Load shedding* refused a share of the requests for every segment of a strained majority, and of every request that came
to a strained node. Neither knew which requests were the cause, so [a hot range got unrelated reads refused](shortfalls.md#the-cost-of-an-edit).

The simulator could not show this, since work took no time in it. Its days now have a processor (`--cpu`), and three of them overload it.

## The options

- **Fair queues at the replica.** Declining a point read costs nearly as much as serving it, so the work has to be stopped at the coordinator.
- **A share to shed for each segment.** Shares [had swung between none and all](overload-and-pacing.md#bounding-what-is-in-progress), since nothing bounds what is in progress.
- **A window for each segment that the coordinator adapts, as in TCP.** In a large ring a coordinator has too few samples of any one segment. A round's length
  also includes waits for writers and trips between sites, which are not overload.
- **One window that the replica advertises, applied to each segment by itself.** This was built, and [the documents](../../docs/design/load.md#overload) describe it. The others
  were only reasoned about.

It replaces the concurrency limit, the shed share, the shed gate with its waiting stage, and the shedding of retries. The permits for bulk writes
now follow the same measure of lag. The four switches that one peer's overload used to throw in the whole ring now look only at the segment or the node concerned.
There are fewer mechanisms, but not fewer constants: fifteen named ones went, and fifteen came.

## In the simulator

`torc-sim days import read-flood write-flood rush --cpu --nodes 24 --seconds 12 --warm-up 8 --churn 0`. *Before* is seed 0 on the first version of these days, in which
the floods shared segments with the site. *After* is seeds 0 to 2 on `897d680`. The ring can take about 10,000 operations a second.

| the site's share on time | before | after | after, without the first second |
|---|--:|--:|--:|
| beside an import | 95.7% | 99.80 to 99.86% | 99.81 to 99.85% |
| beside three times the reads that a range can take | 86.4% | 99.55 to 99.71% | 99.91 to 99.96% |
| beside three times the puts | 82.9% | 99.50 to 99.74% | 99.85 to 99.97% |
| on time a second, of 30,600 offered to the whole ring | 10,500 | 13,300 to 14,900 | |

The import itself went from 14,700 keys a second to about 7,700.

## On real processes

Ten nodes and their clients ran on one virtual machine of eight cores, with `ARTICLES=50000 REST=3 DURATION=15 ITEMS=400000 scripts/overload`. Each row has four
alternating runs on two machines, whose host at times held back a fifth of the processor. *Before* is `22531ea` and *after* is `897d680`, so the figures also
include cheaper commits and the new storage of values.

| trial | cores of the ring | before | after |
|---|--:|--:|--:|
| `writes 10 6000 45000`: the site on time | 6 | 26 to 30% | 97.6, 97.7, 97.9, 98.9% |
| `import 10 6000`: the site on time | 6 | 71 to 87% | 94.8, 98.9, 99.6, 99.9% |
| keys imported a second | | 16,600 to 22,900 | 20,900 to 25,500 |
| `reads 10 4000 90000`: the site on time, two runs | 4 | | 98.1, 99.3% |
| `rush 10 8000 66000`: on time a second | 4 | 14,100 to 22,300 | 22,200 to 31,400 |
| edits on time in that rush | | 13 to 24% | 6 to 12% |
| `cold 10 25000`, for 10 s: on time | 8, shared | 72 to 80% | 99.09, 99.93, 99.99, 100% |
| failed edits in that | | 1,183 to 1,872 | 0 |

Four cores hold about 20,000 a second. **The target of 99.9% beside a flood is missed.** On one machine a flood takes the cores of every node, and what remains is mostly lateness
and not refusal. It has not been tried on separate machines.

**A ring that is just beyond its capacity does no better than before, and sometimes worse.** At 22,000 a second on those four cores, 74 and 89% were on time, against 90% before. At
27,000, one run had only 14,600 a second on time. On crowded cores the lag seems to stay above the aim whatever is refused, so the window sinks to four. Likewise, 25 nodes that were given
peak on a machine busy with other work had 96.6% on time in their first 10 s, and refused a tenth of the edits.

## What was wrong at first

- **The first version was worse than what it replaced**, with 3.5% on time in a rush. It went on narrowing while the backlog drained, ended at a thirtieth, and refused everybody.
- **Readers all turned to the three least loaded members**, and overloaded those in turn. Now a member is spared by chance, more often the narrower its window is.
- **A median of samples** counts turns and not time, so it is blind to a few long turns among many short ones. It became an average over time.
- **The driver's rests counted as lag.** A crowded node [sleeps for up to 10 ms](overload-and-pacing.md#many-nodes-on-one-machine) by choice, so the driver now reports that.
- **A busy replica's own window held back its own clients**, whatever they asked for. They now get its square.
- **The aim.** At 15 ms the simulated floods left 98 to 99% on time, and at 8 ms or less 99.6% or more. On real processes 4 ms gave 99.2 to 99.9% beside a flood, where 7 ms gave 98.4 to 99.2%. But
  at 4 ms a healthy ring near its capacity refused 5% of its edits after one disturbance, so the aim is 7.
- **A request with a short deadline** could outstay it behind an older one in its queue. Seed 652 found that.

## Many small nodes

250 processes on eight cores, at 2,125 operations a second, stand in for 1,000 on 32 at a tenth of peak. The real 1,000 were not run for this entry. These were the packets of about ten seconds,
by their first message, half a minute after the load and before commits asked only a majority.

| packets | share |
|---|--:|
| reads and pages | 38% |
| commits | 31% |
| heartbeats | 8% |
| probes | 7% |
| replies that a view is out of date | 4% |
| anti-entropy and copies | 2% |

So quiet segments are a small part, and the heartbeats were left alone. A node already sends one peer all its heartbeats together. There were about 24 syncs for each edit, or 3,000 a second. The profile is flat, at
over 100 µs a packet. The misses came in bursts, and two of their causes were mended.

- **Every node checkpointed at the same moment**, 60 s after the load, which stopped the machine for over five seconds in three runs of three. Each file's age is now drawn at random.
- **All nodes took seats again at the same moment** after an overload, and the moves overloaded the ring again. Each now waits for a time of its own. In the first 45 s after the load, 87 to 94%
  were on time in six runs without that, and 95.6 to 98.3% in three with it. `22531ea` had 71.6%.
- Nearly idle nodes no longer move seats to even out their work. That took the changes of view from 428 to 725 down to 207 to 303 in three runs each, but later runs had 330 to 553.

What remains is the first two to four seconds, in which the nodes open connections and look up views. After them one run had 99.995% for 84 s. But a last run, on a host that was busy, had 98.4% for a minute, with one burst that
was not traced.

On seven of those cores, 93% of 3,000 a second were on time. Offered 8,000 or 9,000, the ring had 3,300 and 2,300 a second on time, against 60 to 90 before. The second run took ten seconds to narrow its windows,
and then had about 4,000.

## A delay that comes and goes

On cores that other programs crowded, 3 of 11 audits failed because the ring went on refusing. In two of them the load had ended, and in many spans of ten seconds a single
client had at most one call in twenty answered. The narrowest window admits 3%. The first guess was one of the latest changes, or a leaked place in a window. Reading showed neither.

A delay counted as incurable only after three seconds without a lull, and the next lull forgot that. Waits for a core have many lulls, and a window narrows faster than it widens.
With 60 ms for seven tenths of each second and 5 ms otherwise, a unit test's window was still 0.03 after 90 s.

- **To exempt a node with few requests** was only reasoned about. Among 400 nodes each has few, even in a rush.
- **To remember any incurable delay for longer** would take a deep queue that is still draining for the normal state.
- **Chosen:** a delay is noise if the queue has drained behind a nearly shut window, and three seconds later the delay is back and the window at its floor. Up to 100 ms of it are
  put up with, until there have been ten seconds without. The price is that a real queue may be that much longer meanwhile.
