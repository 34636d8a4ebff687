# Loading by whole files

## The problem

Tallgrass has 1.5 TB in 2 billion keys. Extrapolated from 733 MB, loading that by transactions would take 59 hours. Each key passed through a coordinator, a lock, an
intent, the cache, the WAL, the memtable, several compactions and two rounds of anti-entropy, most of it on the node's one thread.

## The roofline

With five replicas on 400 donors, each takes 18.75 GB in 25 million rows. If each also makes its own 3.75 GB, it sends as much as it receives.

| a donor's | limit | cost, as measured below | time |
|---|---|---|--:|
| link | 12.5 MB/s each way | 0.62 bytes a byte, with all headers | 930 s |
| core, as a replica | one | 18 to 20 s a GB | 360 s |
| disk | 1,000 writes a second, of up to 1 MiB | 1.3 bytes a byte, or 24 GB | far less |

So the link decides, and 15.5 minutes is the least. Uncompressed it would be 26. The disk then holds about 12 GB.

## The choices

**The file lies in the intent.** The other design stages and syncs the file first, and has the intent only name it. That saves one write of the compressed bytes, which the disk
has time for. But a learner inherits intents, and would then hold a lock without the rows. The model in `testing/models/src/bulk_load.rs` loses a committed load that way. Staged files would
so have to follow their intents through catch-ups, eras and mending, and be collected when abandoned. A file within the intent needs none of that. Its price is a limit of 4 MiB, so a
segment becomes visible in many pieces, each of them whole.

**The result is that of puts.** The change index gets a row for each key. One row for the file would be smaller, but watches, counts, thin members, followers and anti-entropy would each
need a second way to list changes. Only anti-entropy knows of files, as a shortcut: a puller names those that it has, and both sides hop over their rows.

**The store hides the delay, and not the protocol.** Every record holds its commit timestamp, so no table file can be built before the commit. Holding the lock until another thread had
ingested it would add a state that every crash and change of view has to respect. Instead the commit is one entry in the WAL, and an overlay answers reads until the checkpoint, which already
deals with room, parity and the ledger.

**The sender packs each value**, as a coordinator would. One zstd frame over all the plain values would compress revisions of 500 bytes better, by an estimated quarter. But all five replicas would
then pack every value, and would have to get the very same bytes. That was not built, and is the only way left to go faster.

**A coordinator waits for all healthy members**, for up to 40 s, before it locks. A member that is left out fetches the rows one by one, while its file is still on the way.

## Measurements

`torc-lab day calm --only-load --segments-per-node 0 --article-bytes 5500 --bench-flag=--revisions=47`, with three sites, TLS and donors' limits. Each node made its own share. The build was the
default one, and all nodes shared four cores of a busy machine.

| nodes | articles | taken by replicas | seconds | sent, a byte | written, a byte | CPU seconds a GB |
|--:|--:|--:|--:|--:|--:|--:|
| 6 | 9,000 | 1,713 MB | 43.6 | 0.52 | 1.28 | 20.3 |
| 6 | 9,000 | 1,704 MB | 34.6 | 0.51 | 1.30 | 18.2 |
| 9 | 9,000 | 1,679 MB | 52.9 | 0.61 | 1.35 | 27.0 |

The times include about 9 s of splitting and spreading. On six nodes a sixth of the bytes stay on their machine, so a large ring sends 0.62 or more.
On nine nodes, eight shares had ended after 35 s. Why the last took 18 s longer was not found. All these runs are too short to show a steady rate.

### Beside the site's traffic

A client at one site loaded 261 MB into six such nodes, during a calm day of 80 s at 300 operations a second. All shared four cores, which were 99% busy. Each row is one run.

| what held the load back | its speed | the day on time | worst 10 s |
|---|--:|--:|--:|
| the copies' pacer, and their rate | 9 MB/s | 92.6% | 67% |
| also gaps between files while requests queue | 2.2 MB/s | 99.2% | 94% |

Most of the remaining misses came in the load's first seconds, when it makes and sends 24 files at once.

## Wrong guesses

- **That RocksDB never appends to its manifest with our options.** For an ingestion it relaxes the limit by a quarter. The test that garbles each write in turn lost the whole store at that append.
  Now file deletions are paused, and the manifest before the ingestion is pinned. That also replaced a note of the spans to be emptied again after a crash.
- **That the pacer suits every connection.** Between a client and a node on one machine it took the busy receiver for a queue, and held to 6 or 13 Mbit/s.
- **That each file can be given its turn as it arrives.** Files whose clients had given up kept their turns, and tiny ones got whole gaps. On starved cores the audit's loads then never
  got through. Now the oldest waiting file goes when a gap has passed, and the gap follows its size. The second row above was measured before that.

## What is left

- Each piece stays a table file until a compaction meets it, so a full donor has some 4,000. A start opens them all, and each manifest lists them. That has not been measured.
- A range that still has tombstones or dropped rows is stored row by row, on the node's thread.
- Copies between nodes still go through the cache and the memtable.

## Found by a second reading

The check of a client's file compared the sizes with the header only at the end, so a few kilobytes could make it unpack about 100 GB first. And a packed value could be padded with frames that zstd skips, which replicas would store while quotas counted the unpacked length. Both are now refused at the row that shows it.
