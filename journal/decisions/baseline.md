# The baseline: the first version beside etcd

Commit `6ed7632` is the baseline, against which later versions are measured. It commits by Paxos Commit with
direct votes, and reads busy ranges behind fences.

**It serves 4,000 operations a second on time. At 8,500, a tenth of peak, it is unstable: of three runs, one
reached 99.8%, one collapsed at once, and one collapsed after more than four good minutes.** No run had a wrong
answer, and every audit was clean.

## The machine and the commands

A virtual machine that ran nothing else, on a shared host: 32 AMD EPYC cores, 125 GiB, Linux 6.18, one ext4
disk (0.2 ms for a synced write of 4 KiB when idle), Rust 1.95, etcd 3.4.23. The store and the load generator
share it and talk over loopback. Both stores keep five copies: torc on 25 processes, etcd on the five tuned
members of `scripts/etcd-cluster`.

```
scripts/setup && cargo build --release --locked
scripts/measure 25   --articles 200000 --warm-up 10 --duration 30 --rate RATE --seed SEED
scripts/measure etcd --articles 200000 --warm-up 10 --duration 30 --rate RATE --seed SEED
scripts/grow-under-load
```

Each run starts a fresh store. Every run that was made is below; they are too few to give a spread.

## torc beside etcd

Latencies are p50 / p99 / p99.9 in ms. A dash is a percentile that falls among operations never served.
CPU is the servers', for each operation answered.

| offered a second | store | seed | on time | read | page | recent changes | edit | CPU, µs |
|--:|---|--:|--:|---|---|---|---|--:|
| 4,000 | torc | 4 | 100.000% | 2.3 / 15 / 27 | 3.6 / 21 / 38 | 8.9 / 45 / 68 | 12 / 39 / 65 | 2,359 |
| 4,000 | etcd | 5 | 99.998% | 2.8 / 13 / 54 | 4.1 / 17 / 58 | 22 / 67 / 99 | 5.9 / 22 / 56 | 1,925 |
| 8,500 | torc | 1 | 99.839% | 3.8 / 35 / 64 | 6.2 / 114 / 310 | 28 / 528 / 790 | 27 / 402 / 1,179 | 1,767 |
| 8,500 | torc | 8 | 35.405% | 292 / - / - | 1,154 / - / - | - / - / - | - / - / - | 2,572 |
| 8,500 | etcd | 2 | 87.802% | 12 / 747 / 1,136 | 16 / 806 / 1,242 | 140 / 1,609 / 1,886 | 26 / 1,055 / 1,505 | 2,310 |
| 8,500 | etcd | 9 | 97.867% | 9.7 / 114 / 236 | 13 / 139 / 238 | 83 / 1,807 / 2,148 | 20 / 171 / 301 | 2,081 |
| 17,000 | torc | 7 | 11.828% | - / - / - | - / - / - | - / - / - | - / - / - | 3,119 |
| 17,000 | etcd | 6 | 2.512% | 5,435 / - / - | 5,853 / - / - | - / - / - | 7,754 / - / - | 2,840 |

At 8,500 etcd is late but answers everything, whereas torc's collapse ended 13,977 of 14,912 edits in an error
and served no recent changes for 16 s. At 17,000 the generator shed 57% of the operations for torc and 47% for
etcd. Loading the articles took torc 25 to 33 s, and etcd 14 to 27 s.

The host was not always quiet: the cores waited for it 38 and 14 s in all during etcd's two runs at 8,500, 10 s
during torc's better one, 59 s during the long run below, and under 4 s during each of the others, including
both of torc's collapses in the table.

## Growing under load

8,500 operations a second for 300 s on 25 nodes, while 10 more joined about 20 s apart (seed 3532295102).

| | on time | errors | p50 / p99 / p99.9, ms | longest stall, s |
|---|--:|--:|---|--:|
| read | 98.103% | 0 | 2.3 / 246 / 1,189 | 0.9 |
| page | 96.072% | 1,833 | 3.4 / - / - | 3.0 |
| recent changes | 88.754% | 3,470 | 14 / - / - | 24.8 |
| edit | 88.893% | 6,742 | 14 / - / - | 2.8 |
| all | **97.197%** | 12,045 | | |

There was no wrong answer, the audit of 1,514,459 keys was clean, and the servers spent 1,915 µs an operation.
Every newcomer took data: 88 to 196 MB in 3 to 7 segments, beside 84 to 276 MB in 3 to 10 on the first 25.

The share stood at 99.99% through all the joins and until about 260 s. Then, over a minute after the last join,
the ring collapsed, and had not recovered when the run ended. **So this version grows under load, but did not
hold a tenth of peak for five minutes.** The trigger is not known. The collapse began about when the oldest
data passed the five minutes of history, so the collection of old versions is one suspect; the run also had
six splits.

## What limits it

The nodes' counters, summed, from 5 s into the warm-up until the end of the audit:

| | 4,000 | 8,500, held | 8,500, collapsed | 17,000 | growing |
|---|--:|--:|--:|--:|--:|
| requests answered | 152,934 | 318,152 | 319,587 | 293,995 | 2,752,927 |
| requests refused | 0 | 0 | 25,269 | 42,803 | 12,044 |
| committed | 8,254 | 17,282 | 16,296 | 17,947 | 152,493 |
| aborted | 46 | 2,199 | 55,342 | 43,597 | 125,193 |
| prepares deferred | 5,851 | 54,652 | 568,884 | 423,755 | 1,472,797 |
| commits recovered | 4 | 70 | 51,467 | 45,598 | 68,327 |
| snapshots fenced | 1,830 | 3,598 | 736 | 528 | 34,372 |
| fences dropped | 0 | 18 | 1,726 | 888 | 1,601 |
| hedged | 621 | 3,090 | 268,571 | 320,825 | 176,807 |
| live peers suspected | 0 | 0 | 277 | 335 | 89 |
| disk syncs | 167,287 | 204,329 | 314,661 | 283,258 | 2,829,316 |
| peer packets sent | 1,900,578 | 3,446,669 | 7,000,050 | 7,387,820 | 42,838,129 |
| seats moved | 100 | 103 | 82 | 55 | 212 |
| GB copied | 2.9 | 3.4 | 2.7 | 2.0 | 6.1 |

- **Contention grows much faster than load.** From 4,000 to 8,500, deferred prepares go from 0.7 to 3.2 a
  commit and aborts from 0.006 to 0.13. Recent changes and edits, which meet at the end of one listing, are
  the first to be late.
- **Overload feeds itself.** In the collapse at 8,500 there are 35 deferred prepares, 3.4 aborts and 3.2
  recoveries for each commit, though no node had died. Recoveries, hedges and retries double the packets for
  the same number of answers, and reads go down with the edits.
- **An operation is expensive.** It costs 1.8 to 2.4 ms of CPU when all is well, no better than etcd. There are
  11 to 12 peer packets a request and 12 to 20 syncs a commit. At 1.8 ms, peak would need 150 cores.
- **The ring was still balancing the load of articles.** Each short run moved 55 to 103 seats and copied 2 to
  3.4 GB, which is part of its CPU and its latencies. These are figures for a ring just after an import: the
  long run, which had time to settle, had half the median latency for edits and recent changes.
