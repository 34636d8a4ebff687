# The harder days in the simulator

[Trials on real machines](shortfalls.md) showed that torc met its target only while nothing happened. They were costly, could not
be repeated exactly, and did not say why a request was late. [`torc-sim days`](../../docs/testing.md#the-simulator) plays the same
conditions in virtual time. This entry has its first results, how far they can be trusted, and what the misses come from.

## Results

These are from seed 0, one run each, on commits from `1ecfb94` to `07b2ef8`. No run that finished had a wrong answer. The machine was
too busy to finish every day at the default of 100 nodes, so some rows are from smaller rings or shorter days. A smaller ring flatters a lost
site, since each node has fewer dead peers to find out about.

| day | nodes | on time | target met | worst second | worst 10 s | p99 of read, page, recent and edit, in ms |
|---|--:|--:|---|--:|--:|---|
| `calm` | 100 | 99.924% | yes | 99.49% | 99.83% | 41, 123, 253, 129 |
| `ordinary` | 100 | 99.858% | no | 98.51% | 99.50% | 41, 125, 219, 144 |
| `slow-disk` | 100 | 99.880% | no | 98.78% | 99.64% | 41, 125, 260, 146 |
| `slow-disk-tail` | 100 | 99.805% | no | 98.54% | 99.33% | 41, 151, 269, 169 |
| `packet-loss` | 100, for 20 s | 99.474% | no | 98.28% | 99.27% | 60, 163, 135, 167 |
| `packet-loss-tail` | 100, for 20 s | 99.827% | no | 98.85% | 99.72% | 41, 166, 195, 195 |
| `pause` | 100 | 99.857% | no | 98.78% | 99.65% | 41, 138, 257, 146 |
| `pause-tail` | 100 | 99.803% | no | 98.54% | 99.48% | 41, 150, 358, 198 |
| `power-loss` | 100 | 99.857% | no | 98.75% | 99.68% | 41, 126, 249, 146 |
| `power-loss-tail` | 100 | 99.804% | no | 98.44% | 99.48% | 41, 144, 316, 168 |
| `bad-hour` | 30 | 99.917% | yes | 96.16% | 99.33% | 40, 122, 95, 143 |
| `lost-site-a` | 30 | 99.422% | no | 93.62% | 98.29% | 60, 204, 197, 251 |
| `lost-site-b` | 30 | 99.854% | yes | 93.78% | 99.11% | 40, 124, 129, 164 |
| `lost-site-c` | 30 | 99.948% | yes | 94.92% | 99.48% | 20, 69, 71, 86 |
| `breaking-news` | 100 | 95.424% | no | 90.00% | 92.65% | 125, 141, 257, 131 |
| `bots` | 24, for 12 s | 78.115% | no | 72.18% | 77.23% | 947, -, -, - |
| `import` | 30, for 20 s | 99.481% | no | 95.61% | 99.10% | 61, 142, 95, 166 |
| `backup` | 100 | 99.857% | no | 98.58% | 99.48% | 41, 125, 248, 130 |
| `crawl` | 100 | 99.832% | no | 98.39% | 99.39% | 41, 139, 247, 177 |

A lost site is held to 99% in its worst ten seconds, and the other days to 99.9% in all.
A dash means that over 1% were never served. The run of `old-ring` did not finish in the time that there was. [It does now](covers.md#what-it-costs-now).

Even the calm day uses three quarters of the allowance. Half of its misses are pages of recent changes, and most of the rest are reads
at the far site. The ring is still moving about two seats a second then, which a longer `--warm-up` might end. Every other day
includes one crash for good, which is six times the true churn for one minute on 100 nodes. That is enough to take the ordinary day below its target.

## Where it agrees with real machines

The real trials had 108 nodes on 36 machines, and counted the requests to the sick machine too. So do the simulated figures here.

| condition | real | simulated | |
|---|--:|--:|---|
| calm | 99.99% | 99.92% | The simulator is worse. |
| a much-read article is being edited: reads at the far site | 88% | 89.1% | They agree, on similar traffic. |
| one machine losing 5% of its packets | 99.57% | 99.68% | They roughly agree. The simulator had 36 nodes, and no churn. |
| one machine's disk capped at 100 operations a second | 99.75% | 99.95% | The simulator is better, on the same 36 nodes. Its disk does nothing but sync. |
| the 20 s after one machine lost power | 97.9% | 99.7% | The simulator is much better, though its machine was a hundredth of the ring and not a 36th. |
| site a cut off: the first 10 s | 64% | 91.9% | The simulator is much better. It had 60 nodes. |
| the time after that | 94% | 99.0% | The same. |
| just after the site is back | 70% | 97.6% | The same. |

So the simulator is a fair guide where requests wait for round trips and locks. Where nodes vanish, it shows a loss of the same
shape that is four to twelve times too small. The likely reason is that work, copies and new connections cost it no CPU and no bandwidth,
but that has not been confirmed. A day that fails here should be expected to fail on machines, and one that passes still has to be tried there.

Three first versions of the model were wrong. When every lost packet waited for a retransmission timeout, only 9% of the lossy node's own
requests were on time, whereas the real figure implies at least 85%. Linux retransmits a round trip after the next packet, and the model now does too.
When it still left a lost retransmission to the timeout, a lossy replica of the tail seemed to cost 4% of all operations, since its busy connections were nearly always stalled.
And a slow disk that took its syncs strictly one by one fell behind for ever, while the real disk thread lets one sync cover all that are waiting.

## What the misses come from

The changes below were tried and not kept. Each figure is one short run with `--seconds 10 --warm-up 8 --churn 0`, so take small differences as noise.

### A dead peer is trusted again every second

This is the largest cause for a lost site, a pause and a loss of power: 6,067 of the 8,780 misses when site a was lost on 60 nodes.
A read asks the nearest three replicas, and the others only once one of those is overdue. At the far site that takes 59 ms, and the
other replica is 60 ms away, so the read misses its 90 ms. `Detector::note_waiting` then puts the silent peer last, but only for one second.
A node probes few of the peers that it reads from, so suspicion is slow to take over, and each node pays again for each dead peer every second.

The smallest fix keeps a silent peer last until it is heard again, or for 30 s. With it, and with the stricter test for a missing site
that is described below, the misses on 60 nodes fell from 8,780 to 3,543 for the lost site and from 381 to 220 for a loss of power. On 24 nodes this fix alone
took a paused replica of the tail from 126 to 77. The first second is unchanged, at 84%, because every pair of nodes has to find out by itself.

### A lost site starts a storm of repairs

A steward waits for a missing site only if the repair would put three replicas at one site. Two thirds of the groups have two
replicas at the lost site, and can replace one of them without crowding. They do so from about the sixth second on: 32 repairs in 51
segments on 24 nodes. Each new view makes distant readers start again, and a learner declines their reads. Besides, a site counts as
missing only while every contact there is suspected.

Waiting whenever the site is missing, and calling it missing when nobody there has been heard for four seconds, cut those repairs to 4.
It leaves such groups with three replicas of five for as long as the site is away, so it is a trade against durability. Together with
the first fix, the worst ten seconds on 60 nodes rose from 95.6% to 99.2%, which meets the target. That run still had 137 repairs, against 172, and its first second after the
cut had 96%. Probably the first packet from the returning site ends the wait while its other nodes are still suspected, but that was not traced.

### A lossy peer stays the nearest

Replicas are ranked by their fastest round trips, which loss does not change, and any packet ends a peer's turn in last place. Meanwhile its slow
replies lengthen the time after which a read asks others. So reads keep going to it, and 376 of 438 misses on 24 nodes waited for it.

Letting each reader learn this helped little: ranking by the slow round trips left 326 misses, and demoting a peer after two late replies left 331.
Each pair sees too few losses. The lossy node sees them all, and could report itself in the health that its packets carry, as it does for a slow disk.
With that flag set from the start of the fault, which is the best case, 91 misses remained.

These trials came before the last correction to the model of loss. With that, the unchanged protocol had 361 misses, of which 309 waited for the lossy node.

### A slow disk is felt through the commits that it lengthens

A sync of 30 ms is far below the 250 ms at which a node reports a slow disk, so the node keeps its rank. With a replica of the tail that slow, the median
edit at site a took 124 ms and not 67, and reads behind those edits were the largest cause of misses. The fix to try is to report a disk as slow once its
syncs take longer than the way to the next replica. It has not been tried.

## Avoiding a silent peer for longer

A peer whose reply is overdue used to be asked first again a second later, however long it had been silent. It is now avoided
for as long as its silence has lasted, up to 30 s, and any packet from it ends that at once. These are seeds 0, 1 and 2 of
`torc-sim days power-loss lost-site-a --nodes 36 --seconds 20`.

| | before | after |
|---|---|---|
| a lost site, the worst 10 s | 96.95, 97.88, 97.68% | 97.95, 98.40, 98.24% |
| a lost site, the whole day | 98.20, 98.41, 98.40% | 98.49, 98.70, 98.66% |
| a power loss, the whole day | 99.44, 99.71, 99.58% | 99.41, 99.74, 99.63% |

It helps a lost site on every seed, and makes no clear difference to the loss of one machine. Neither day meets its target yet.

[A later entry](vanishing-nodes.md) replaces this with alerts, and explains why the simulator shows too few misses.
