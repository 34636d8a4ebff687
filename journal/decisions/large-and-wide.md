# Large values and wide transactions

**The gains over the baseline hold for large articles, for edits of 100 keys and in the other key layouts: an operation takes two fifths of the CPU or less.
A value is now logged once. That saves 40% of the log in the usual mix and 60% with large articles, but at most a few percent of the CPU, and a wide edit is hardly cheaper than it was.**

Every figure is from six nodes on ten cores that were shared with compilers and simulators, so the shares on time say little, and the CPU of
one build varies by half from run to run. RocksDB was built without the processor's checksum instruction. No run had a wrong answer.

## Where the time went

| share of the CPU, `edccf63` | the node's thread | syncs | folds | flushes | compactions |
|---|--:|--:|--:|--:|--:|
| articles of 15 KB | 70% | 10% | 9% | 9% | 2% |
| edits of 100 keys | 71% | 3% | 15% | 6% | 4% |

- **Large articles** cost copies, 13% on the node's thread, of which no one place has more than 3. Above all they cost the disk: each value was logged three times,
  flushed twice and then compacted. At 30,000 operations a second that comes to about 1.4 GB a second before any compaction, by arithmetic. It is the
  likely cause of [the 12.8%](peak.md#the-other-aims).
- **A wide edit** costs 25 to 35 µs for each key at each replica. It is not RocksDB's lookups, which do not show: every key is searched for in the cache
  when it is locked and when it is written, and has a row in the journal, a lock and a watermark. Each search waits for memory some twenty times.

## Logging a value once

[It had been put off](storage.md#the-bursts-of-misses-at-peak), because a fold that a crash cuts short must find its sources again. The options:

- **Refer to a place in the same file of the log.** Safe, but the version that is superseded is nearly always in an earlier one.
- **Have every fold read the sources from RocksDB.** A lookup costs about as much as logging 10 KB, by estimate.
- **Quote a row, and keep the value in memory until it is folded.** Chosen, `3d909b8`. Only a restart looks anything up.

A put may carry a hint: its value ends with these bytes of that row. The store checks the hint against its cache, and logs the whole value if it is wrong,
so the protocol cannot lose data by one. A fold takes history first, then the newest versions, then the intents, and notes on disk each of them
that it has finished. So whatever is still to be folded finds its sources untouched. A quote carries a hash of its row's length and beginning, and one that does not fit is damage.

`storage/tests/quotes.rs` takes a fold up again after each of its steps. With the notes left out that test fails, and the test that kills at random failed in 2 runs of 5.
A ring with large articles was also killed whole nine times under load, three of them about a second or less after its start, and its audit was clean.

## Finding a leaf

The cache told its leaves apart by the eight bytes after their common beginning. Keys such as `link/SLOT/ARTICLE` differ in two places that lie further apart,
so the search fell back on whole keys. Now it keeps the eight places in which they differ (`cache/sieve.rs`). That took the search from 9.6% of a wide edit to 7.0%.

## Before and after

`edccf63`, and `a70ae42` with these two changes, as two rings side by side, so that both had the same noise. Three pairs, of 21 s each:

| | log, MB, before | after | CPU, µs, before | after |
|---|---|---|---|---|
| the usual mix, 2,000 a second | 146, 139, 153 | 85, 85, 84 | 261, 312, 288 | 259, 321, 279 |
| articles of 15 KB, 1,500 a second | 752, 783, 721 | 268, 305, 292 | 660, 625, 655 | 620, 604, 625 |
| only edits of 100 keys, 60 a second | 359, 282, 259 | 276, 286, 244 | 17,772, 12,742, 16,105 | 14,793, 14,258, 15,593 |

Two earlier pairs under the profiler had 13,595 against 12,521 µs for wide edits, and 307 against 289 for large articles, both rings overloaded.

## Against the baseline

`6ed7632`, `edccf63` and the same new build, in turn, three times, 12 s after a warm-up of 5. The load was the benchmark of `edccf63`.

```
scripts/measure 6 --seed 1 --articles 10000 --rate 2000 [--layout by-article|hashed]
scripts/measure 6 --seed 1 --articles 4000 --rate 2000 --article-bytes 15000
scripts/measure 6 --seed 1 --articles 10000 --rate 1000 --edit-keys 100
```

| | baseline: CPU, µs | on time, % | `edccf63`: CPU | new: CPU | on time, % |
|---|---|---|---|---|---|
| the usual mix | 3,010, 1,750, 1,666 | 0, 0, 3.0 | 237, 310, 310 | 272, 302, 301 | 92.0, 99.97, 99.97 |
| each body beside its history | 917, 939, 979 | 28.3, 8.6, 86.6 | | 301, 329, 312 | 98.1, 99.996, 99.98 |
| hashed keys | 1,381, 1,225, 1,706 | 0, 28.6, 3.3 | | 265, 284, 368 | 99.3, 100, 96.2 |
| articles of 15 KB | 3,721, 3,054, 1,943 | 0, 0, 0.1 | 376, 413, 485 | **536, 427, 639** | 99.996, 100, 100 |
| edits of 100 keys | 2,899, 4,066, 4,435 | 82.9, 1.8, 4.0 | 791, 819, 899 | **1,138**, 716, 890 | **71.3**, 99.5, 99.98 |

The baseline was overloaded in most of these, and its CPU includes its retries. Its two healthiest runs had 979 and 2,899 µs, which is about three times the new build's.
In turn, the new build looks dearer than `edccf63` for large articles. That is why the pairs above were run. The likely cause is that a ring which gets more of the cores
shares less among its packets: the run with 639 µs had a median read of 3 ms, and the others 11 to 19.

## What failed

- **Loading a leaf's slots ahead of the search**, in three ways: 2.08, 2.22 and 2.09 µs a lookup among four million keys, against 2.14. Not kept.
- **A restart read the whole intent for each quote of it.** It turned out that 8,000 values of 1 KB then took 40 s. Each row is now read once.

## Still open

- Neither 30,000 large articles a second nor 590 wide edits has been run again on 25 nodes.
- A value is still flushed twice, as the newest version and into history, and compactions rewrite it. Blob files for the largest newest versions would end the rewriting.
  They were not tried: their garbage and their open files need a trial at full size.
- One row of the journal for a transaction's share, and not for each key, would remove half of a wide edit's rows.
