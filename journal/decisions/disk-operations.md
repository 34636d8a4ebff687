# Half the operations of the disk

**The problem.** On 45 full-size machines the median disk wrote 290 to 500 times a second and the busiest 860 to 970, of the 1,000 that a donor gives. [Without rests between sites](no-rests-between-sites.md) a node syncs three quarters more often still.
The goals were 500 operations a second on the busiest node at peak, 99% on time with disks of 300, and a cold node that is of use at once.

**No full-size ring has been run with these changes, so neither of the first two is shown.** The machine's cores were crowded throughout. Counts are sound, and each is of one run.

## The roofline

A direct write to a block that has been written before cost these operations, on a loop device with a write cache.

| ext4 | with `fdatasync` | with `O_DSYNC` | if the file grows |
|---|--:|--:|--:|
| with a journal | 2 | 2 | 3 |
| without one, as on the fleet's machines | 3 | 3 | 3.9 |

So the WAL was at the floor already. Only a drive that can force one write through does with one operation, and there was none to test on. The third is presumably the inode, and `lazytime` did not remove it.
To sync another, clean file in its place would rest on how one file system flushes, and was not tried.

| a donor's node at peak, a second | before | now | on a disk that has a queue |
|---|--:|--:|--:|
| syncs | 160, and by its writes about 320 on the busiest | at most 83 | down to 36 |
| their operations, at three each | 480 to 970 | at most 250 | 108 |
| reads of a store that has taken two hours of edits | 41 to 76, with the pages mended | 34 to 62 | the same |
| other writes, with their bursts spread out | 2 | 2 | 2 |

That comes to about 315 operations, and to about 170 on a poor disk. A node that holds more than its share of busy keys reads more.

## A budget for syncs

Between distant sites, syncs are 12 ms apart in the long run. Three may come at once after a quiet spell, so a lone transaction waits for nothing. A ring at one site has no budget, since its commits would notice.
The simulator does not have the budget. It was patched in for these runs, of 30 nodes with syncs of 1 ms.

| gap | ordinary day, on time | median edit at the farthest site | p99 of edits | breaking news, two seeds | bots |
|---|--:|--:|--:|--:|--:|
| none | 99.953% | 202 ms | 266 ms | 98.57%, 97.13% | 99.61% |
| **12 ms** | 99.940% | 218 ms | 285 ms | 97.54%, 96.46% | 99.70% |
| 20 ms | 99.912% | 223 ms | 283 ms | | |
| 30 ms | 99.899% | 237 ms | 303 ms | | |
| 12 ms, and 7 at the tail and the sequencer | 99.926% | 213 ms | 276 ms | 97.30% | |
| 12 ms, and 4 wherever a segment is hot | | | | 97.30%, 96.91% | |

**The budget costs breaking news up to a point**, since readers wait longer behind a writer. With the second seed the p99 of edits rose from 269 to 449 ms. The bots' own transactions fell from 97 to 92% on time.
We guessed that quicker syncs at the hot segments would win that back. They did not, and were not kept.

The older [pace by the disk's delay](poor-disks.md) would have done nothing until its own gap passed 12 ms. Between sites it is now doubled and added, up to 28 ms, which is just below what admission control aims at.
In the unit test's model of a disk that allows 50 syncs a second, syncs stand in its queue for 6.5% of the time, and for 20% with the plain 12 ms.

Nothing changed in what a sync does. Without its `fdatasync`, `nodes_stop_on_a_failed_sync_and_acknowledge_nothing_that_it_held` fails.

Five real nodes played `poor-disks` on four cores that others used too. The old code had 45.6, 43.9 and 5.2% on time, and the new 99.4, 8.1 and 5.1%. The nodes waited for a core for 17% of the time in the good run, and for 27 to 43% in the others, so **these runs say nothing of the change**.

## Reads

`crates/storage/examples/donor_day.rs` plays one node's share of peak on its store, on a loop device of its own and with a donor's memory. It has 500,000 articles, their categories and a tenth of their revisions. An hour takes three minutes.
The *aged* store has had two hours of that. Its reads rose from 19 a second after half an hour to 97.

### Pages that never stayed in the cache

The example's first run never ended. A scan that stops behind a cached row is loaded from the very next key, and the empty gap between the two stayed unknown. So the page missed again after every load.
A node gives up after six, each of twice as many rows, and then reads on its own thread. Any row that had been edited or read by itself could start that, and so could an eviction.
This is probably why a page had taken up to 8 reads after 25,000 edits, which had been put down to further sorted runs. Its gain by itself was not counted, and all figures below have the fix.

### A cold node

A file is read whole, a megabyte at a time, once it has cost as many misses as that takes requests.

| reads a second in the aged store, in real time | first 10 s | to 20 s | to 30 s | to 60 s |
|---|--:|--:|--:|--:|
| row by row | 473 | 381 | 341 | 275 |
| **with reading ahead, which is included** | 137 | 112 | 45 | 43 |

At first each miss allowed 16 KiB more, so that new files would be read ahead for ever (`8a2ca65f`). Once the memory was full that did harm: 77 and 74 reads a second, against 54 and 61 without. So only the memory of a cold start is filled.
A newcomer may use that allowance up on files that are compacted away while it fills. That was not measured.

### Bursts

A disk of 300 operations bears the mean, but not a burst of thousands. Each page that is cached already cuts a large read in two, so a file that was partly in memory was read in pieces of 40 to 70 KB.

| operations | before | after | the change |
|---|--:|--:|---|
| the largest checkpoints, which empty a file of values | 800 to 1,000 | 320 to 1,050, and mostly under 560 | the file is dropped from the cache, and read in megabytes |
| the largest compaction of 48 minutes | 11,500 and 14,400 | 3,200 and 3,900 | it reads past the cache |

The first row's second figure has the reading ahead too. Neither kind of work is paced by operations, so a poor disk is still busy for ten seconds or so in an hour.

### A crawl

With 8,000 rows a second crawled beside the traffic, the reads for articles rose from 21 a second to 50 to 58. With the scanned rows on probation they are 26 to 35. Without a crawl, probation changed nothing.
**The kernel's cache is still swept**, so the reads for edits rise from 14 to 52, and those for pages from 7 to 25.

### What gained nothing

| trial | what came of it |
|---|---|
| Filters of 16 bits a key, since a lookup asks up to forty (`1f1138cc`) | Edits read 29.9 times a second against 29.6. The blocks that are read in vain are presumably in memory. |
| Compacting at 8 files of level 0, with those filters and the endless reading ahead | 49 and 64 reads a second in the second half of 80 minutes, against 41 and 49, and more bytes written. It was not run by itself. |
| No read of the old version at the two replicas that did not lock | Not built. All the reads for edits are 10 to 20 a second, so it could spare 8, and the checkpoint would have to make those. |

**The wrong guess** was that an aged store suffers from its further runs. Its reads seem to follow how much of the tables of articles and categories the kernel can keep, once the cache of rows has filled.
A smaller cache of rows might therefore do better, and was not tried.
