# Members of the tail that are behind or slow

## Why the newest pages stayed late after a site's return

[On 396 nodes](capped-fleet.md), only 29% of them were on time half a minute after site a had come back. [The first guess](storms.md#not-mended) was distance. The run's counters by kind of message show something else.

The tail's replica at a copied for 28 s, took its seat back, and was then **a learner for 37 s**, in which it declined 10,000 requests a second. Its catch-up brought 0.8 MB/s, which is about the rate of the writes, and it has to reach the end at each source in turn.
By the code it ran on the connection for copies, which gives way to any jitter. Meanwhile the sequencer forwarded every shared read to the nearest majority, which included that learner. The reader then asked a distant member, which had to ask the sequencer. Hardly a page took under 150 ms.

The simulator's learner needed 0.9 s, since its network has no such noise.

| change | what it gains alone, in `testing/sim/tests/tail_members.rs` |
|---|---|
| A shared read is also forwarded to one reserve, which sends values. | Beside a learner, 69 of 250 pages needed a second trip. Now under a tenth do. |
| In a very busy segment a candidate makes a second pass before it takes the seat, and neither that nor its catch-up gives way. | While copies stand still, it had no vote after 3 s. Now it has. The second pass was not measured by itself. |

Forwarding to all five was not built: it would triple the reads at the far site's replicas, which are short of time. Nor was a reserve without values, which would often complete a majority before the values had come.

**While the site was lost**, 64% of the misses were plain round trips between b and c, where 30 ms of noise make a read late. Half of all were sent to starved machines, and the others had 94 to 98% on time. Nothing here changes that.

## Why a slow replica kept its seat

Its log shows that it was weak after 50 s, and that its capacity fell to 5%. But only balance moved a tail off a weak node, and balance waits while any seat is thin or has a learner. One or the other held for three minutes, from 17 s later.
The steward now moves a much-read tail, as it would off a sick node, and so splits the older entries off first.

A node that uses over 60% of its core is never called slow, and the tail's replicas mostly do. Such a node now compares its late packets with those of the other members, and loses capacity if it stands out.
Calling it slow was rejected, since it would then send its clients away although they may be the cause.

**Their 0.6 to 0.76 of a core was not lowered.** The profile is flat: 29% in the kernel, and no function above 7%. A node without any seat used 0.22 for its clients, and the median one 0.28. So 55 further seats should add about 0.06, plus what a full disk costs, until they are shed. That was not measured.

## The sequencer's death

[Its patience](storms.md) stays, because hiccups came hundreds of times as often as deaths. Two of its costs are gone.

- A node whose own call is overdue asks for no more stamps, and keeps its locks. Such an attempt needs no recovery.
- An attempt ends as soon as its sequencer is deposed. It used to wait for its slowest segment, and its locks kept all readers from taking a cut.

| `torc-sim days`, one run each | before | with all but the last change | with all |
|---|--:|--:|--:|
| `power-loss-sequencer --nodes 60 --seconds 6 --warm-up 8 --churn 0 --mix edit=1500,page=600,recent=600`, patched to take 40 µs a message: misses, and recoveries | 289, 386 | 185, 152 | |
| `power-loss-sequencer --nodes 45 --links 100 --seconds 6 --warm-up 8 --mix edit=5000,page=4000,recent=2000`: misses | 6,573 | | **9,653** |
| `lost-site-a --nodes 30 --seconds 8 --warm-up 8 --mix read=1500,page=200,recent=600,edit=600`: late newest pages in the first 2 s | 702 | 671 | 262 |

**The second row got worse.** That ring's links are nearly full throughout, and most of its misses come after the first second. It had 8,676 without the urgent catch-up, and 20,944 without the reserve, both without the last change. How much of that is chance is not known.

## Breaking news

With `--nodes 45 --links 100 --warm-up 10 --seconds 25`, most late reads were at site c. A trace suggested that they reached their own replica before a writer did and a distant one after it, and began to download the value only once the commit had ended.
Every replica now names a hot value that it has locked. Apart from requests to a dead node, the misses fell from 372 to 117, in one run that had the changes above too, but for the last.
The earlier rise of `read/behind_writer` was not bisected. `--nodes 40 --seconds 20 --warm-up 6 --seed 1` had only 24 of those before these changes, and 13 after.

By itself it took `--nodes 60 --links 100 --seconds 6 --warm-up 1 --churn 0 --mix read=24000,edit=50` from 424 misses to 228.

**On 396 nodes this day collapses, and that is not mended.** Four replicas sent 85 to 223 Mbit/s of whole values. By the code those answer `Request::Refetch`, which never names a hot value. So each reader whose download fails, or whose nearest replica lags, fills the link further.
That was not traced, the 60 nodes do not show it, and the earlier code was not run at that size. The thing to try is to name the value there too, except to one reader of a node whose download has failed.

A story in `testing/sim/tests/hot_values.rs` now shows such copies in half a second, and is expected to fail. In it 36 nodes read four versions of 70 KB, 400 times in all. It is the second row below, and allows 8 copies. The others were variants of it.

| replicas that miss the writes | the replicas' links | whole copies outside the tree, seeds 1 to 4 | reads unanswered a second after the last |
|--:|---|---|---|
| 0 | unlimited | 2, 0, 0, 0 | 0 |
| 2 | unlimited | 67, 58, 42, 36 | 0 |
| 0 | 10 Mbit/s | 5, 3, 5, 0 | 0 |
| 2 | 10 Mbit/s | 105, 115, 104, 44 | 112, 61, 133, 4 |
| 0 | 3 Mbit/s | 99, 69, 49, 53 | 262, 307, 271, 215 |

In every run there were as many `Refetch` requests as whole copies, or up to two more. In the last row `ValueRefetched` counted only 3 to 7, which points to the caller that does not count it: the failed download. Links so narrow may be too little even for the tree.
So a lagging replica and a full link each seem enough to start it, and naming the value only to the readers of a lagging replica would leave the second way open.
No fix was tried, for lack of time. Cold rows were not tried either, and which way starts the collapse on 396 nodes is still not traced.

## The days

Each is one run of `torc-sim days DAY --seconds 6` with these flags, and none had a wrong answer. Those on 396 nodes lack the last change above. They took 20 to 30 minutes and 5 GB each, so they are short: a site is away for 12 s, and only 3 s after its return are seen.
Each day replaces one node, which is 15 to 90 times the true churn. About 200 misses are requests to that node.

| day | flags | on time | |
|---|---|--:|---|
| `lost-site-a` | `--nodes 396 --warm-up 8` | 99.59% | in the worst 10 s, which meets the target |
| `lost-site-b` | `--nodes 396 --warm-up 6` | 99.90% | the same |
| `lost-site-c` | `--nodes 396 --warm-up 6` | 99.89% | the same |
| `breaking-news` | `--nodes 396 --warm-up 6 --links 100` | **54.94%** | It collapses, as described above. |
| `ordinary`, at twice peak | `--nodes 396 --warm-up 4 --links 100 --mix read=144000,page=12000,recent=4000,edit=10000` | 89.68% | Three replicas of pages needed 107 to 118 Mbit/s, and most edits were refused. The ring was still splitting. |
| `power-loss-sequencer`, before all these changes | `--nodes 396 --warm-up 12 --links 100` | 99.48% | The tail's replicas received 69 to 72 Mbit/s, three others sent 63 to 69, and the sequencer 45. |
| `power-loss-sequencer` | `--nodes 99 --warm-up 6` | 99.70% | 166 misses in its first second |
| `packet-loss-tail` | `--nodes 99 --warm-up 6` | 99.82% | all but 5 misses were sent to the replaced node |
| `pause-tail` | `--nodes 99 --warm-up 6` | 99.80% | all but 6 misses were sent to the replaced node |
| `old-ring` | `--nodes 99 --warm-up 4 --seconds 24` | 99.71% | all but 14 misses were sent to the replaced node |
| `bots` | `--nodes 99 --warm-up 6` | 99.75% | 96 other misses, mostly pages at site c. The bots had over 99.5%. |

The last five have no result on 396 nodes. None of these changes has been measured on separate machines.
