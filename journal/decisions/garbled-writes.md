# Never writing over a synced record

## The problem

The write-ahead log (WAL) is written in whole blocks of 4 KiB. A sync seldom ends at the end of a block, so the next one wrote
that block again, with the same bytes at its front and new frames after them. That is safe if a power cut leaves each sector
either old or new. Some drives leave rubbish in the block that they were writing, and on those the synced frames at its front were lost.

After a real power cut the sync point, which tells damage from a torn tail, is usually some seconds behind. So the loss would have passed
for a torn tail. The ring bears two such disks in a group of five, but a wide power cut could make three, and on exactly the newest commits.

This was found by reading the code, and was never seen on a real drive. The first step was a test that catches a child process's
writes at the system call, ends the process at each one in turn, and garbles the blocks which that write touched. On the old code it
failed for three files, not one:

| file | what was written in place | what the test saw |
|---|---|---|
| the WAL | its last block, at every sync | The store was set aside after the second write. |
| `SYNCED`, the sync point | all of it, with no checksum | Rubbish was read as a huge LSN, and a sound store was set aside. |
| RocksDB's manifest | its last block, at every flush | Synced records were lost whose WAL file had already gone, and the store was set aside. |

## The options

For the WAL:

- **Begin each write on a new block.** This was chosen. A sync wrote whole blocks anyway, so it writes no more of them. The
  file grows faster, by half a block for each sync on average.
- **Keep two copies of the last block, and write them in turn.** The file stays dense, but recovery has to choose between the
  copies, and a sync that fills a block writes in two places. Not built.
- **State the assumption and leave it.** Many databases do. But torc runs on donated machines, whose drives nobody has chosen.

The sync point got a checksum, and a garbled one now counts as none. Two alternating copies would keep its evidence through a garbled
write, but after a power cut it is behind in any case.

For the manifest, RocksDB has options that make it write a new one for every change. The alternative was to keep WAL files and obsolete
tables until the manifest had moved on by a block, which needs much more knowledge of RocksDB's insides.

Padding also separated two things that had been one. An LSN counts only the bytes of frames, because the node's thread gives out LSNs
before it knows where a sync will fall. The offset in the file is the writer's own business.

## What it costs

`cargo run -p torc-storage --example sync_cost -- FOLDER BYTES SYNCS` writes one row for each sync, and counts all the bytes that the
process sends to the disk, checkpoints included. These runs were on ext4 in a virtual machine that was very busy with other work.

| bytes of changes in a sync | syncs | bytes written for a sync, before | after | median latency, before | after |
|--:|--:|--:|--:|--:|--:|
| 200 | 100,000 | 4,540 | 5,370 | 209 µs | 216 µs |
| 2,000 | 100,000 | 7,270 | 5,480 | 212 µs | 214 µs |
| 200 | 4,000 | 4,560 | 7,940 | 0.1 to 0.3 ms | 0.2 to 1 ms |
| 2,000 | 4,000 | 8,030 | 7,940 | 0.2 to 0.6 ms | 0.2 to 0.6 ms |
| 20,000 | 4,000 | 45,000 | 44,400 | 0.7 to 1 ms | 0.9 to 1 ms |
| 200,000 | 1,500 | 389,000 to 424,000 | 406,000 to 411,000 | 2 ms | 1 to 2 ms |

The first two rows are one run of each version, side by side, and their 99th percentiles were all 5 ms. The others are three runs of each
in turn, and their latencies are mostly noise.

The real cost is in the third row. A new file grows by zeros, so each of its blocks is written twice, and a reused file's only once. Tiny syncs now
go through a file twenty times as fast, so they write three quarters more, and were slower in each of the three pairs, until files are reused.
A node that takes over a minute to fill a file does not reuse it, and so keeps paying this.

Each flush and compaction in RocksDB now also writes the whole manifest and renames `CURRENT`, off the path of requests. That was not timed on a large store.

### On a whole ring

`d2c46d6` is from before this fix. `de8b225` has it, with many other changes to the protocol, so a difference cannot be laid on the WAL alone.
Release builds of the two ran [the same trial of 25 nodes](layers.md#what-it-cost) in turn. The bytes are all that the machine wrote
during a trial, its load included, by `pgpgout` in `/proc/vmstat`.

| pair | server CPU an operation, µs: before | after | GiB written: before | after | on time: before | after |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 283 | 292 | 35.4 | 36.8 | 69.1% | 53.8% |
| 2 | 300 | 298 | 36.2 | 35.2 | 82.9% | 90.1% |
| 3 | 304 | 301 | 37.8 | 38.2 | 85.0% | 53.6% |
| 4 | 196 | 215 | 36.8 | 44.4 | 100.000% | 100.000% |

No answer was wrong, and every audit was clean. During the first three pairs the host was crowded, and neither commit held the rate.
They show no difference in CPU or bytes, though the later commit had fewer answers on time in two of them. In the only quiet pair, the later
commit took 9% more CPU and wrote 21% more. The eight runs made for the layers all have this fix, and wrote between 37.8 and 41.8 GiB.
So the ring probably writes about a tenth more than it did. That rests on one quiet run of the old code, and whether the CPU has risen is still open.

## Finding it at random

The WAL moved to a crate of its own, without RocksDB and behind a trait of two methods. In the seeds that draw `garbled-write`, the simulated
disk sends every sync through that code, and after the fault it keeps only what the real reader finds. That adds about 4% to the CPU time of those seeds.

To check the fault, the writer was changed back to fill its last block. Of the first 1,000 seeds, with faults drawn as usual, 78 then failed:
31 rings never healed, 29 broke an invariant, 16 had a node stop without cause, and 2 gave a wrong answer before any of that. With the fix, none failed.
The drill failed on the same change, at the first `garble-all` and the second `garble`. With the fix it passed nine such faults in a row.

## How it was missed

- **The comment argued by comparison.** It said that the block is written again "just as the page cache would do". That is true, and it ended the
  thought. No document listed what the storage assumes, so nobody had to write down "a sector is old or new" and ask whether it holds.
- **The tests shared the code's belief.** They tore the WAL from the last synced *byte* onwards, which is the damage that the design expected.
  The new test takes its blocks from the system calls, and so knows nothing of the design. That is why it found two more files.
- **The simulator's disk was the contract, not the code.** It kept every synced batch by construction, so no number of seeds could show that the real one did not.
- **The real power cuts were on virtual disks**, which drop unsynced writes and never garble one.

## Wrong guesses

- *Only the WAL is affected.* The sync point was the more dangerous in one way: it is rewritten all the time, and garbling it threw away a whole store.
- *A file's size needs no limit of its own.* A file used to end when its changes took 64 MiB of memory. With a block for each tiny sync, it could have
  passed a gigabyte by then, and a checkpoint reads it whole. It now also ends at 64 MiB of length.
- *With a new manifest for each change, the code that cuts a torn manifest can go.* Its test failed without it, and RocksDB does still append while
  it creates the tables. It stays.
