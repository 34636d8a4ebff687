# A thousand nodes on one machine

## The problem

At a tenth of peak, 1,000 processes on 32 cores were [0% on time](peak.md), and the blame fell on the spreading of the load. That was only part of it:
over a minute after the load had spread, they were still at 0%. Here a packet costs 100 to 150 µs, all told, since nearly each one wakes
a process whose caches are cold. So the machine has room for about 200,000 a second. Its one disk takes about 9,000 syncs a second.

## What the room went to

| found | change |
|---|---|
| Idle, the ring sent 89,000 packets a second and took 12 cores, mostly for standings and probes among 25 partners a node | Quiet segments [rest](../../docs/design/load.md) |
| Each write had five replicas pull from two others, in each of its segments | A resting segment is levelled every ten seconds |
| A coordinator pinged every replica that it had not timed for 30 s, which in a large ring is most of them | Only one that seems far, or is unknown and at another site |
| Slow syncs held standings back, so thousands of seats thought their group gone and looked it up at every beat | One beat in eight, while the members are heard |
| The benchmark loaded with two requests for each node. 2,000 batches met five founders, who refused 1,700 a second, and 800 MB/s were sent in vain | 96 at most |
| It offered all traffic from one thread, which fell seconds behind, and read 500 pages of metrics a second | A thread for 128 nodes, and 33 pages a second |
| An edit cost about 45 syncs, since the receipt for an outcome asked for its own after 40 ms | It waits up to 300 ms for one that others need |
| Each of a node's 1,000 connections kept buffers of 16 to 64 KB | They begin at 2 KB, and shrink again |

## The figures

One run each, on a machine that did nothing else, with 200,000 articles and `--suspect-rate 0.005`. **After** has every change but the one to syncs. That was tried only on 40 nodes
under 328 operations a second, where all the changes together took syncs from 10,500 to 7,000 and packets from 132,000 to 88,000.

| | before (`85901ab`) | after |
|---|---|---|
| the load | 60 s | 24 s |
| peak bytes down to 1.25, after the load's end | 70 to 130 s, under traffic | within 40 s, without |
| copied, for 5.2 GB held | 9.8 GB | 5.8 GB |
| an idle node that holds data | 95 packets a second, 1.3% of a core | 18 and 0.5%, after the first two changes |
| memory of all nodes under traffic | 87 to 98 GB | 69 to 79 GB |

| offered, after | on time |
|---|---|
| 8,000 reads and 200 edits a second for 120 s, with a node killed and replaced every 36 s | **98.2%**, at 18 to 20 cores. Eight of its twelve spans of ten seconds had 99.99% or more. The two around the first kill, a founder's, had 95% and 83%; the last two had 99.8% |
| the same mix at 10,250, 12,300 and 14,350, for 20 s each | 99.1%, 84% and 16% |
| the full mix at 2,125, 4,250, 6,375 and 8,500, for 25 s each | 99.99%, 61%, 12% and 7% |

No answer was wrong in these, and the first one's audit was clean.

**The disk sets the limit.** At 8,200 a second it is asked for 8,400 to 9,400 syncs a second. A sync takes 2 or 3 ms until anything is added, such as a repair, and
then 15 to 50. Reads are late then too, probably because they wait for writers and for their marks. Beyond that, hedges and lookups double the packets and the cores run out.
The full mix has two and a half times the edits for its rate. **A tenth of peak is not held.**

## Thirty minutes

```
scripts/scale churn 1000 1800 --articles 200000 --mix read=8000,edit=200 --rate 8200
```

On `91f867a`: **99.959% on time, no wrong answer, and a clean audit.** It loads with 2,000 requests in flight, in 22 s, and measures a minute later. 49 nodes were killed and replaced, and there were
53,626 wrong or right suspicions. The median read took 1.5 ms and the median edit 6.0, at 1,707 µs of CPU an operation. Two thirds of the misses came in the first half minute, while the load was still
spreading, and nearly all the rest in one second, for a reason that is not known. 497 seats were taken from nodes that were alive; the run does not say when. A build used three cores for two minutes.

On `11283d3`, in steps of 15 s without kills or wrong suspicion, the same mix was 100.000% on time at 10,250 a second, 99.999% at **12,300** and 99.876% at 14,350. There the nodes take 20 cores and
10,900 syncs a second, so both are near their end. `torc drill --nodes 1000 --seed 203` passed on that commit, with 36 faults and 107,881 calls.

Before that only the easier form had been run, `GENTLE=1`, which loads slowly and waits until the load has spread.
On `634c636`, with the change to syncs: **99.954% on time, no wrong answer, and a clean audit.** 49 nodes were killed and replaced, and there were 48,824 wrong
or right suspicions. The median read took 1.5 ms and the median edit 7.8, at 1,770 µs of CPU an operation. Nine tenths of the misses came in one burst, half a minute in and
before the first kill; its cause is not known. Up to three cores did other work. An earlier try, on `62c5c93`, was at 100.00% when it ended after 17 minutes,
because the script chose a node that it had killed already.

The full mix, with the same change, is 100% on time at 2,125 a second, 95% at 4,250, 93% at 6,375 and 17% at 8,500. `torc drill --nodes 1000 --seed 203` passed its three minutes on `14a613b`.

## Slowness that fed itself

Counting the packets of 500 late nodes by kind, at 8,500 operations a second, showed that 80,000 of 200,000 a second were probes and reminders.

- Each of a commit's 25 replicas probed its coordinator once the intent was 50 ms old. In a large ring no replica has heard from that node lately, so slow syncs
  brought 50 more packets for each edit. Now only an intent that is in somebody's way is asked after so soon.
- A node pinged up to 64 replicas a second that seemed far, and on a full machine all do. Now a peer that has not been timed lately is as near as its site,
  which the ring's own probes measure.

After both, probes were 5,000 of 148,000.

**Writing past the page cache.** With 200 threads syncing a file each, the disk took 14,500 appends a second, 17,000 overwrites, 22,000 direct appends and 25,000 to 32,000 direct
overwrites, all with as many flushes of the device. So the log is written in whole blocks with `O_DIRECT`, and grows by 64 KiB of zeros (now `wal/src/block_file.rs`). The price is that a fold reads its file from the disk.
A limit on a file's size cuts a direct write short of a block, which made a full disk look like a bad argument; the log then goes on through the cache.
On 300 nodes, with other work on the disk, four runs could not tell the two apart. On 1,000, one run each, with a little other work during the first:

| the full mix, 15 s after 30 s of warm-up | through the cache, `9af80a3` | past it |
|---|--:|--:|
| on time at 4,250 a second, beginning with cold caches | 43% | 99.977% |
| on time at 8,500 | 81% | 90% |
| edits on time at 8,500 | 26% | 91% |
| syncs a second at 8,500 | 7,100 | 11,400 |

**A tenth of peak is still not held**, and the limit is now the cores: 2.4 ms an operation, for 20 packets. The first half minute of traffic is the worst, since the nodes open
12,000 connections a second in it.

## What failed

- **Three times as many seats on their way from one node**, tried while the load still had 2,000 requests in flight. Under traffic it copied 13.7 and 15.7 GB,
  and was 0.5% and 4% on time. In the first of those runs the load gave up, and the traffic that followed on the incomplete data counted 4,031 wrong answers, whose texts were not kept.
  [An interrupted load explains such answers](bulk-writes.md#the-4031-wrong-answers).
- **Doing without huge pages.** An empty node shrinks from 11.6 to 4.6 MB, but a loaded one still had 85.

## What is still wrong

- An idle node with data is still above 0.3% of a core.
- An overload that is spread over a whole machine feeds itself: refusals are few, and hedges and lookups many.

Since then, [bulk writes take turns](bulk-writes.md), and a quiet node [gives its memory back](idle-memory.md).
