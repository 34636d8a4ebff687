# The way to peak

Peak is 85,000 operations a second, with 99.9% on time. **It has been held for five minutes once, at 99.95%, but the latest such run gave 97.3%. A crowded host or a failure breaks it too.** Every figure here is from
a 32-core virtual machine (AMD EPYC) that ran nothing but the ring and `torc bench`, with 25 nodes, 200,000 articles, five
replicas and real syncs, unless it says otherwise. No run had a wrong answer.

## The steps

```
scripts/measure 25 --articles 200000 --rate 85000 --warm-up SECONDS --duration SECONDS
```

| commit | what had changed | reads on time at peak | server CPU, µs |
|---|---|---|---|
| `221de06` | | 44, 55, 43% | 735, 564, 482 |
| `848d3bc` | [a log and a cache](storage.md), packed pages, [gRPC on `h2`](front-end.md) | 68, 65, 23% | 413, 512, 547 |
| `58d389d` | [a crowded tail](hot-listing.md), [the new balancer](balancing.md), [a limit under overload](overload-and-pacing.md) | 94.6, 95.6, 99.0% | 285, 285, 269 |
| the same | with turns of 4 ms, not 2 | 95.5, 97.4, 90.9% | 254, 259, 261 |
| `c839490` | turns of 5 ms, old versions written once, less compression, whole-program optimisation | 99.0% | 206 |

The first two rows were timed alternately, and so were the next two. Those four are short runs straight after the load, and the
last is five minutes after a warm-up, so it is not quite comparable.

The second row is the lesson. Storage had been half of the profile, and taking it out changed little, because two other things
were collapsing. The balancer copied 10 to 17 GB for 5 GB of data while the traffic ran, and each reader of the newest page
walked every pending writer. **A profile of a healthy run does not show what ends an unhealthy one.**

The later steps in brief:

- **Longer turns.** A packet costs a system call at each end, and a sync about 130 µs in wake-ups. From 2 to 4 ms the packets fell by a third.
  Only a node that is half busy waits that long. It makes a read at peak take 18 ms, of its 90.
- **Old versions** were rewritten twice by compactions, because each fold overlaps the last second of the one before. Their values
  now lie in blob files. Compressing them, and RocksDB's first level, gained a fifth in size on the benchmark's text and cost
  a tenth of the CPU, so only what stays is compressed. Five minutes of history at peak now take about 26 GB over all the nodes.

## Against the baseline

`6ed7632` and `b0629d5`, timed alternately with the same benchmark, 20 s each after a warm-up:

| | on time | server CPU, µs | median read, ms |
|---|---|---|---|
| baseline, 8,500 a second | 37.7, 99.998, 97.4% | 1,579, 1,496, 1,755 | 116, 4.0, 3.7 |
| now, 8,500 | 100.000% each | 731, 754, 851 | 3.6, 3.6, 4.6 |
| now, 68,000 | 99.988, 99.956, 99.992% | 213, 193, 224 | 16, 15, 19 |

A lightly loaded ring still costs far more an operation, since little shares a packet or a wake-up.

## Beside etcd

`245b986` and the tuned five-member etcd of `scripts/etcd-cluster`, in turn on one machine: 25 s for torc and 15 s for etcd, after a warm-up.

| | offered | on time | on time a second | server CPU, µs |
|---|--:|--:|--:|--:|
| etcd | 8,500 | 68.5% | 5,800 | 2,045 |
| torc | 85,000 | 99.130% | 84,200 | 203 |
| etcd | 12,000 | 97.0% | 11,600 | 1,531 |
| torc | 85,000 | 97.201% | 82,500 | 190 |
| etcd | 17,000 | 41.7% | 7,100 | 1,676 |
| torc | 85,000 | 99.979% | 84,900 | 194 |

That is seven times etcd's best, at an eighth of its CPU. The host held cores back during the first two runs. etcd's own runs were short,
and may understate it.

## Bursts and overload

`85901ab` and `afdc968`, timed alternately. Between them lie [compactions that no longer fall together](storage.md#the-bursts-of-misses-at-peak) and
[a limit that comes before the pile](overload-and-pacing.md#keeping-the-pile-from-forming).

| | peak for 60 s | its worst second | server CPU, µs | on time a second, of 255,000 offered |
|---|---|---|---|---|
| before | 99.031, 99.855, 99.717% | 84, 94, 94% | 201, 181, 175 | 30,000 to 45,000 |
| after | 99.997, 99.994, 100.000% | 99.8, 99.7, 100% | 185, 182, 172 | 72,000 to 86,000 |

The CPU did not fall: the store's small gains are lost in the noise.

The work for [large rings](thousand-nodes.md) that came next may have cost something. Timed alternately for 25 s at peak, `afdc968` had 99.365, 99.990 and 99.997%
at 196, 195 and 188 µs, and `02c8318` had 99.799, 97.172 and 99.953% at 213, 205 and 192. The first suspect is the connections' buffers, which now shrink after every small packet.

## Contention, hiccups and the log

`edccf63` and `91f867a`, timed alternately. Between them lie [waiting for juniors](contention.md), [earlier hedges](hiccups.md), [values logged once](large-and-wide.md),
[a log past the page cache](thousand-nodes.md#slowness-that-fed-itself), compressed history, and [a tighter limit under overload](overload-and-pacing.md#leaving-the-machine-some-air).
In the first pair the host held the cores back for 164 and 90 s, and in the others for under 9.

| | before | after |
|---|---|---|
| peak for 30 s | 93.865, 99.657, 99.961% | 99.288, 99.998, 99.995% |
| its server CPU, µs | 228, 207, 200 | 243, 208, 206 |
| articles whose edits failed in its warm-up or later | 2,572, 0, 0 | **1,579, 182, 1,192** |
| peak with a tenth of the reads and edits on one article, 20 s | 72.1, 98.2, 88.5% | 99.52, 99.64, 99.95% |
| on time a second, of 270,000 offered for 15 s from the same cores | 41,000, 51,000, 76,000 | 61,000, 91,000, 82,000 |
| back to normal after | 1 to 2 s | 1 s |
| 80% of peak with a replica of the tail paused and another killed: the worst second | 71.7, 99.1, 91.1% | **93.2, 64.4**, 99.5% |
| the longest that a key stalled then | 1.3, 0.5, 1.1 s | **1.1, 3.2**, 0.5 s |

The CPU did not fall, and the seconds after a load are worse than they were.

**The failure trial was then traced twice on another machine, and went far worse**: worst seconds of 35 and 31%, and in the second run the tail's replicas stayed strained throughout, with stalls of 14 s.
Other work may have shared the cores, and that host was slow just then: both versions needed 244 to 270 µs. The trace showed turns of 100 to 200 ms on the tail's replicas, and chunks of a copy that took up to 90 ms to store.
Reading the code found two new costs that grow with strain there. The watchdog searched all parked readers for each old intent, and shared pages asked five replicas instead of three.
With both mended, in `df2468b`, two runs had worst seconds of **99.7 and 96.7%**, and no key stalled for over 0.5 s. The host had also recovered, to 205 µs, so the mend is not proven.
**Every second at 99% is still not held reliably.**

**Five minutes at peak on `11283d3` gave 97.3%**, at 191 µs, on the machine where `02c8318` had 99.953%. Nine tenths of the misses came after second 195, in bursts of several seconds in which
the benchmark itself probably sent late. The cause is not known. `edccf63`, run straight afterwards, gave 97.75% at 205 µs, with its worst second at 246. So it is
probably older than the latest changes, or lies with the host. That is one run each.

## Failures after thin voters and the sequencer

`scripts/fail-under-load` on `3221a6f` and `28a4ea3`, timed alternately. **No run kept every second at 99%, on either commit.** In the first pair the host
held the cores back for 842 and 519 s, in the second for 2 and 39 s, and in the third for 2 and 1 s. No run had a wrong answer.

| | before | after |
|---|---|---|
| on time, with the requests to the struck nodes | 77.4, 99.08, 97.6% | 97.6, 94.1, 97.2% |
| the worst second, without those | 21.9, 72.0, 82.1% | 65.9, 46.4, 66.9% |
| edits on time | 81.1, 99.93, 99.93% | 91.8, 98.0, 99.49% |
| the longest that an edit's key stalled | 2.6, 0.8, 0.4 s | 10.8, 1.6, 0.4 s |
| server CPU, µs | 263, 225, 257 | 261, 267, 253 |
| sent between nodes, GB | 55, 60, 60 | 65, 69, 73 |
| written to the disk, with the load, GiB | 71, 80, 79 | 68, 75, 76 |

The CPU cannot be told apart in three such runs, but nodes send each other about a fifth more, and edits did worse in both of the quieter pairs.

The late seconds are of two kinds. In the first, a few seconds after a fault, the ring refuses requests because the tail's remaining replicas are overloaded.
The three busiest nodes used 75 to 90% of a core even before the second fault of one traced run. In the second kind, nearly all misses are reads that no node found slow
(`outside/client_or_network`). These also come at times when nothing fails. The benchmark's own threads falling behind would explain them, but that has not been shown.

Six earlier runs, on two commits in between, had worst seconds of 4 to 80%. Three changes came of them, and the runs above are too noisy to show what each is worth.

- The pace of copies counted only bytes, and the tail's rows are small. It now counts rows too.
- The [dry run](cold-rows.md) of a copy's chunk repeated all its lookups of history.
- Moves for balance had come to follow the pace of repairs, which slows down when replies are late. A freshly loaded ring then stayed on its first few nodes, and so stayed
  overloaded: one run had 34% on time, and was failing before its first fault. On 15 nodes, one seat moved in the first 20 s of traffic. With those moves exempt, 163 did.

## The other aims

The table above has later figures for failures, overload and the hot article, and [a thousand nodes](thousand-nodes.md#slowness-that-fed-itself) for those.
On `14a613b`, one run each unless several are shown. This host was slower than the one above.

| | the aim | measured |
|---|---|---|
| peak for five minutes, `02c8318`, on another machine (Intel Xeon) | 99.9% | 99.953%, at 216 µs; p50 / p99 of 18 / 35 ms for a read, 66 / 145 for an edit |
| the same here | | **91.6%**, at 246 µs. The host held the cores back for 483 s in all, against 1 to 25 s in other runs |
| peak for 25 s, and etcd at 12,000 | four times its rate, at a quarter of its CPU | 99.83% at 222 µs; etcd 83.3% at 1,893 µs. So 8.5 times, at an eighth |
| 80% of peak, a replica of the tail paused for 30 s and another killed | every second 99%, no key stalled for 1 s | **worst second 89, 93 and 67%; longest stall 0.9, 1.0 and 7.0 s** |
| 20,000 appends and 2,000 newest pages a second | on time | 99.987% |
| 270,000 a second for 15 s, with the ring on 19 cores and the load on 13 | 80% of capacity on time, normal within 5 s | 57,000 to 106,000 a second, 87,000 on average, of a capacity of about 90,000; normal after 1 s |
| 390,000 a second, with both on all cores | the same | **next to none**, of about 105,000. The benchmark itself sent 2.5 s late. Normal after 2 s |
| 1,000 nodes, the full mix | 8,500 a second | **100% at 2,125; 95, 93 and 17% at 4,250, 6,375 and 8,500** |
| 100 nodes at peak | | 15%, at 304 µs: the machine is full |
| peak with hashed keys, and with each body beside its history | | 99.77 and 99.44%, at 225 and 218 µs |
| articles of 15 KB at 30,000 a second | | **12.8%**, at 1,406 µs. At 12,000 on 12 nodes, 99.997% |
| edits of 100 keys, 590 a second within 10,000 operations | | **84.6%**, at 1,392 µs |
| peak with a tenth of the reads and of the edits on one article | | **85.7%**, at 323 µs; 8% of the edits lost to another |

The third run with failures refused a tenth of its edits, and its cause is not known. On 12 nodes at 36,000 a second, three like runs had worst seconds of 99.3 to 99.7%, and one at 32,000 had 98.5%.
Other layouts, large articles and wide edits were [compared with the baseline](large-and-wide.md#against-the-baseline) on small rings.

## Where it stood before

On `c839490`, one run each:

| | the aim | measured |
|---|---|---|
| peak for five minutes | 99.9% | **98.877%**; p50 / p99 of 18 / 90 ms for a read, 66 / 569 ms for an edit |
| the same with TLS, 25 s | | 99.273%, at 200 µs against 206: no cost that one run can show |
| peak on 32 nodes, straight after the load | | 96.9%; all but a handful of the misses in the first 15 s |
| 80% of peak, a replica of the tail paused for 30 s and another killed | every second 99%, no key stalled for 1 s | **worst second 71%**; longest stall 887 ms |
| 20,000 appends and 2,000 newest pages a second | on time | 100.000%, with a p99 of 74 and 71 ms |
| 255,000 a second for 15 s | 80% of capacity on time, normal within 5 s | **11,000 to 89,000 a second, 35,000 on average**, of about 95,000; normal after 2 s |
| 1,000 nodes at 8,500 a second | 99.9% | **0%** |

- **Peak.** Over half of the 300 seconds had no miss at all, and seven seconds had over half of the misses. The host held the machine's cores back
  for 162 s in all, which may be some of that. The cause of the bursts is not established. Rows that have left the cache are read on the
  node's own thread, and the compactions of 25 nodes tend to fall together.
- **Failures.** The worst second came 14 s after the pause; the run does not say whether the repair or such a burst caused it.
  On 12 nodes at 16,000 a second, with more slack, the worst second was 100%.
- **Overload.** Refusing 160,000 requests a second, and sending them, takes most of the machine by itself.
- **1,000 nodes.** The machine was saturated by nodes that were still spreading the load, at 8 ms of CPU an operation, and the benchmark's
  own thread sent 10 s late. With a longer warm-up and only reads and edits, [they held 8,200](balancing.md). [Later runs](thousand-nodes.md) found the causes, and the limit.
- On a shared machine, 10% of the reads on one article and 30% of the edits on one gave 99.996% at 15,000 a second on 7 nodes.
  Transactions of 100 keys cost about 19 ms of CPU each, nearly all of it cache misses in the store.

## The profile

Of about 160 µs on ten nodes: the store's cache 25, folds and compactions 25, syncs 9, peers' sockets and the runtime 25, encoding 11, the
client's port 15, and the protocol itself 40. No function has more than 7%, and the largest are `memcmp`, `memmove` and `malloc` waiting for memory.
The aim of 90 µs needs fewer touches, not faster code: an edit is still 25 shares of work and 120 messages.
