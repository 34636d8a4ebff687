# The bytes that an edit writes

**An edit used to write six times its keys and values to the disk, and nine times once the history began to expire. It now writes 3.4 times
over a quarter of an hour, and expiry makes no difference. The aim of three is missed. The CPU of an edit fell by only a twentieth, and that of the mix not at all.**

The rings here have five nodes, so that each holds everything, and 40,000 articles. That is one node's share of 25 nodes at peak. They ran on
a virtual machine of eight cores, and were built without whole-program optimisation. The multiples are of the keys and values that the replicas applied,
about 4.3 KB for an edit. `scripts/measure` [prints them](../../docs/performance.md#the-benchmark). No run had a wrong answer.

## Counting first

One edit at one replica wrote 26 rows to the WAL, in 16 batches. These figures are from one of its files.

| table | rows | bytes in the WAL | what they are |
|---|--:|--:|---|
| `Intents` | 4.25 put, 4.25 deleted | 5,630 | the values, and 300 bytes of keys and scopes for each part |
| `TxnRecords` | 2 | 1,080 | the votes and the decision, which repeat the keys |
| `Current` | 5 | 730 | keys, small values and references |
| `History` | 3 | 410 | the same. A new key had no history row already. |
| `ChangeIndex` | 5 | 370 | keys |
| other rows, headers and padding | | 1,190 | |

So half of the WAL was keys, again and again. Padding was only a tenth, so fewer syncs would not have helped much. Flushes then wrote 8.2 KB, since an article was written
as the newest version and again into history, and compactions 7.1 KB.

## What was done

```
HISTORY=20 EVERY=15 scripts/measure 5 --articles 40000 --seed 1 --rate 2500 --mix edit=1 --warm-up 3 --duration 60
```

| | WAL, KB | flushes and files of values | compactions | times the commits | CPU for an edit, µs |
|---|--:|--:|--:|--:|--:|
| before, `5442825` | 9.3 | 8.3 | 7.1 | 5.86 | 1,966 |
| files of values and a compressed WAL, `b3da9e9` | 5.2 | 5.8 | 6.5 | 3.86 | **2,043** |
| with RocksDB set up for that, `3466ed8` | 5.5 | 5.4 | 3.1 | 2.97 | 1,851 |

Each row is one run. The kilobytes are for one edit at one replica, in the second half of the run.

### Large values are written once

| option | why it was or was not chosen |
|---|---|
| RocksDB's blob files for `Current` | A version that passes into history would still be written again, since two tables cannot share a blob. |
| A table of values with blob files, which both point into | RocksDB collects blobs by their files' age and not by their garbage. It would rewrite a cold import for ever, or never get past it. |
| Keep the WAL as the log of values | Half of a WAL file is dead from the start, so whatever lives long is copied out anyway. It gains only where every value is soon rewritten, as in the benchmark and not on the real site. |
| Compress each value once, at its coordinator | It would also shrink the packets and the cache, but every read would pay to undo it. Not built. |
| [Files of our own](../../docs/design/storage.md), with a ledger | Chosen, `82155b3`. |

Counting pointers is only safe if the counts and the rows change together, so a checkpoint is now one atomic batch. That replaced the ordered steps and their
records of progress, and a checkpoint has two flushes where it had about thirteen. Four mistakes were planted to try `large_values.rs`, and it caught each:
no atomic flush, files deleted before the commit, files deleted under a load, and moving a value whose row has changed.

Values under 1 KiB stay in their rows. A lower limit would keep the benchmark's revisions out of compactions too, but a cold page of 200 would then take 200 reads.

### The WAL is compressed

LZ4 over all the entries of a sync takes the WAL from 2.1 times the commits to 1.2, and costs about 50 µs of an edit's CPU. Shortening each kind of row by hand
might have saved half as much, by estimate, and would have touched every table.

### Expiry rewrote the whole history

This is the likely cause of [the late bursts](peak.md#contention-hiccups-and-the-log), and of the disk's rise [after 315 s](shortfalls.md#the-cost-of-an-edit). A checkpoint takes care to flush the deletions of the oldest
rows apart from the newest rows. But when the next level is twenty times as large as the first, RocksDB merges the first level's files with each other before
it moves them down. The merged file spans the whole table, so all of it was rewritten every second checkpoint. A base level of 8 MiB ends that.

It was found with `cargo run --release -p torc-storage --example edit_cost -- FOLDER 900000`, which writes one replica's rows for a quarter of an hour at peak.
All of these have the files of values. The history begins to expire at the end of the first third.

| | first third | second | last | CPU, s |
|---|--:|--:|--:|--:|
| RocksDB as it was set up | 3.63 | 7.21 | 7.92 | 234 |
| every level compressed | 3.43 | 6.08 | 6.71 | 244 |
| and a small base level for the timelines | 3.20 | 3.49 | 3.95 | 191 |
| or only two levels for them | 3.16 | 3.49 | 3.94 | 194 |
| two levels, and `Current` compacted after 32 checkpoints instead of 15 | 2.88 | 3.00 | 3.39 | 188 |
| the same with levels that grow by 4 | 2.75 | 3.19 | 3.28 | 190 |
| two levels, and universal compaction of `Current`, by eights | 2.95 | 2.93 | 3.40 | 183 |
| by tens, and allowed ten times the live size | 2.92 | 2.96 | 2.86 | 179 |

The small base level and about 32 checkpoints were chosen. With only two levels, each copy would rewrite all of a long history. Universal compaction can need twice a node's data
in free room, which a donated disk does not have. **So the multiple still grows with the data**, since revisions land all over the table.

### The node's thread

A profile had a quarter of an edit's CPU in the store's calls, and no single large cost.

- **Garbage collection read every entry of the change index** back from RocksDB, to find the few deletions. Those now have a table of their own, `3dbb53a`.
  It had been 6% of the profile. Two runs each gave 1,708 and 1,755 µs before, and 1,689 and 1,735 after, so the gain is within the noise.
- **The cache forgot that a timeline's end is empty**, and asked RocksDB about each new transaction record and each scan for recent changes. It now learns that after every checkpoint.
- **Searching a leaf by four bytes of each key**, kept side by side, gained nothing: 1,692 and 1,725 µs against 1,689 and 1,735. It is `5a9cd9c`, and was removed.

The threads in the background take about 550 µs of an edit, of which syncs are 150, checkpoints 230, and RocksDB the rest.

## A quarter of an hour

```
EVERY=60 scripts/measure 5 --articles 40000 --seed 1 --rate 17000 --warm-up 3 --duration 900
```

This is the whole mix, at the rate for each node of 25 at peak. There was one run of `cf2d591`, and then one of eight minutes of the old code. The host held
the eight cores back for 480 s during the first, and for 145 s in seven minutes of the second.

| minute | 1 | 3 | 5 | 6 | 7 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| times the commits, before | 5.4 | 5.1 | 5.7 | **7.8** | **9.2** | | | | | | |
| now | 2.6 | 3.5 | 3.6 | 3.3 | 3.1 | 3.4 | 3.1 | 4.3 | 3.2 | 4.0 | 4.1 |
| folders beyond the replicas, GB, before | 2.3 | 3.9 | 6.3 | 6.5 | 6.5 | | | | | | |
| now | 1.2 | 3.1 | 5.2 | 6.2 | 6.4 | 6.6 | 6.5 | 6.4 | 6.4 | 6.3 | 6.4 |
| memory of the five, GB, now | 3.2 | 3.7 | 3.8 | 3.8 | 3.9 | 4.0 | 4.0 | 4.0 | 4.1 | 4.1 | 5.0 |

The last figure for memory was probably taken during the audit. The old code had 99.611% on time, at 209 µs an operation. The new had 99.982%, at 206 µs, and one of its syncs took over 50 ms.
No compaction was pending in four of the last five samples. It wrote 3.36 times the commits in all, of which 1.33 was the WAL, and the file system added 0.2.
Most of what lies beyond the replicas is five minutes of old versions.

## Five times as much data as memory

Six machines of two cores had one node each, with a disk of 3,000 operations a second. They held 1,350,000 articles, which is 5.5 to 6.9 GB each. A control group
limited each node's memory, with its page cache. The mix was offered at 212 operations a second for each node. Before the first kill it was 100.00% on time, for 45 s.

| memory, MB | the repair | on time | |
|--:|---|--:|---|
| 1,049 | One node of six is killed under load. | **93.1%** | The nodes grew to the limit, and waited for their own code to be paged in. One was killed for lack of memory. |
| 1,258 | The rest of that repair, after a restart with `cf2d591`. It ended after one or two of the three minutes. | 99.984% | |
| 1,258 | One is killed under load, and a single empty node takes in all 6.9 GB. | **99.867%** | That node shared its two cores with the benchmark. |
| 1,258 | The same repair with `d9b3767`, begun before the load, which now had a machine of its own. | 99.935% | Each node had 254 operations a second. |
| 1,258 | The same again, with no restart of the four others. | 99.959% | **One of those four was killed for lack of memory.** The audit of 8.3 million keys was clean. |

The last three lasted 330 s, and their repairs outlasted them. Two changes came of these runs. A copy's rows have no intents, so a WAL file held twice as many of them as of
any others, and its checkpoint took twice the memory. And a read that asks only for a version had no dry run. The second change came with others' work on the dry runs of copies, and
together they took the receiving node from about 21,000 blocking reads in a run to 1,400.

**A node that serves or takes a large copy can reach 1.2 GB**, and that was not traced at the time ([it has been since](../bugs/cache-growth.md)). We suspected [the allocator's slack](full-size.md#still-open) as large values in the cache give way to small ones.
The old code was not run here, so it is not known whether this is new. These machines also read ahead by 8 MiB, and the sources of a copy read several times what they sent.

## Wrong guesses

- *Padding is much of the WAL.* At a node's share of peak it is a tenth.
- *Keeping large values out of compactions will save CPU.* At first it cost some. The time of a compaction goes by rows, and the rows stayed.
- *A minute shows the steady state if the history is short.* A short history makes a small table, and only a large one was rewritten at such cost.

## Still open

- An emptied file stays until its last old version has expired, and dead values may take half as much room as live ones. So the folders are no smaller than before.
- Only writes make checkpoints, and each empties at most 32 MiB. A quiet node is slow to give back the room of scattered deletions.
- The checkpoint after a dropped segment reads all of that segment's rows, to find their pointers. If the next WAL file fills meanwhile, syncs wait.
- A cold scan reads each large value by itself, and leaves it to the kernel to read ahead.
