# The bytes that an edit writes

**An edit used to write six times its keys and values to the disk, and more once the history began to expire. It now writes a little over three times,
and no more when the history expires. The aim was three. The CPU of an edit fell by only a twentieth.**

The rings here have five nodes, so that each holds everything, and 40,000 articles. That is one node's share of 25 nodes at peak. They ran on
a virtual machine of eight cores, and were built without whole-program optimisation. The multiples are of the keys and values that the replicas applied,
about 4.3 KB for an edit. `scripts/measure` [prints them](../docs/benchmark.md#what-the-disk-does-meanwhile). No run had a wrong answer.

## Counting first

One edit at one replica wrote 26 rows to the WAL, in 16 batches. These figures are from one of its files.

| table | rows | bytes in the WAL | what they are |
|---|--:|--:|---|
| `Intents` | 4.25 put, 4.25 deleted | 5,630 | the values, and 300 bytes of keys and scopes for each part |
| `TxnRecords` | 2 | 1,080 | the votes and the decision, which repeat the keys |
| `Current` | 5 | 730 | keys, small values and references |
| `History` | 3 | 410 | the same. A new key had no history row already. |
| `ChangeIndex` | 5 | 370 | keys |
| headers and padding | | 1,190 | |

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
| [Files of our own](../docs/storage.md#large-values), with a ledger | Chosen, `82155b3`. |

Counting pointers is only safe if the counts and the rows change together, so a checkpoint is now one atomic batch. That replaced the ordered steps and their
records of progress, and a checkpoint has two flushes where it had about thirteen. Four mistakes were planted to try `large_values.rs`, and it caught each:
no atomic flush, files deleted before the commit, files deleted under a load, and moving a value whose row has changed.

Values under 1 KiB stay in their rows. A lower limit would keep the benchmark's revisions out of compactions too, but a cold page of 200 would then take 200 reads.

### The WAL is compressed

LZ4 over all the entries of a sync takes the WAL from 2.1 times the commits to 1.2, and costs about 50 µs of an edit's CPU. Shortening each kind of row by hand
might have saved half as much, by estimate, and would have touched every table.

### Expiry rewrote the whole history

This is very likely the cause of [the late bursts](peak.md#contention-hiccups-and-the-log), and of the disk's rise [after 315 s](shortfalls.md#the-cost-of-an-edit). A checkpoint takes care to flush the deletions of the oldest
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

The threads in the background take about 500 µs of an edit, of which syncs are 150, checkpoints 230, and RocksDB the rest.

## A quarter of an hour

LONG

## Five times as much data as memory

Six machines of two cores had one node each, with a disk of 3,000 operations a second. They held 1,350,000 articles, which is 5.5 to 6.9 GB each. A control group
limited each node's memory, with its page cache. The mix was offered at 212 operations a second for each node. Before any repair it was 100.00% on time for 45 s.

COLD

## Wrong guesses

- *Padding is much of the WAL.* At a node's share of peak it is a tenth.
- *Keeping large values out of compactions will save CPU.* At first it cost some. The time of a compaction goes by rows, and the rows stayed.
- *A minute shows the steady state if the history is short.* A short history makes a small table, and only a large one was rewritten at such cost.

## Still open

- An emptied file stays until its last old version has expired, and dead values may take half as much room as live ones. So the folders are no smaller than before.
- Only writes make checkpoints, and each empties at most 32 MiB. A quiet node is slow to give back the room of scattered deletions.
- The checkpoint after a dropped segment reads all of that segment's rows, to find their pointers. If the next WAL file fills meanwhile, syncs wait.
- A cold scan reads each large value by itself, and leaves it to the kernel to read ahead.
