# Cheaper and fewer copies

## The cost of a copy

The aims were 0.5 bytes sent and 1.2 written for each byte of data, and 10 s of CPU a GB. These are single runs of `scripts/copy-cost TORC --articles 60000`, which copies 312 MB, on crowded cores.

| | sent | written | CPU a GB, sources + receiver |
|---|--:|--:|--:|
| before, `a4cb15ee` | 1.00 | 1.75 | 5.9 + 9.0 s |
| values compressed by their coordinator, a compressed connection, and reads past the caches | 0.52 | 1.09 | 4.8 + 6.7 s |
| and rows sent as files | 0.53 | 1.07 | 4.9 + 6.2 s |

The second row's changes were not measured singly. The run ends before RocksDB compacts the new rows, and before the last checkpoint, so a full-size node writes more.

**The roofline.** Clients leave about 70 of a donor's 100 Mbit/s, which at 0.53 is 16 MB of data a second. That takes a tenth of the receiver's core, and 17 MB/s of its disk. So the link is the limit.
Writing each byte once would be about 0.55.

| option | why it was or was not chosen |
|---|---|
| Send RocksDB's own files | They mix all of a node's segments, and large values lie elsewhere. |
| Send the last checkpoint, and then the changes since | A quiet node's checkpoint can be older than its change index. |
| Read the engine in pieces, and lay the cache's changed rows over them | Chosen. The protocol sees an ordinary scan, so the simulator runs the same logic. |
| Ingest table files, past the WAL | Not built. A repair fills a thin member, which takes writes to the same keys meanwhile, and a crash must keep a prefix of all writes. It would save about 0.5 bytes written, and a third of the receiver's CPU by its profile. |
| Write through the WAL, and evict the rows after their checkpoint | Chosen. |

So rows still pass the receiver's log, and both nodes' threads. A bulk load into an empty range has no writers beside it, and could ingest.

A copy goes on from another source, since each chunk is checked against what the first one promised. The new source may have collected fewer tombstones, so the cursor tells it how many to leave out.
A receiver that restarts begins its segments again.

## Fewer copies

A dead node's seats scattered over the ring, and balance then moved 0.7 of a share to the node that took its place. Now a thin seat is filled by a nearly empty node, if there is one. One link is slower than 55, so the
group lacks a copy for longer. These are from `torc-durability --link-mbit 100 --pace-mib 10 --mix 0/0/100`, which gives copies 73 Mbit/s of data. In the lab, the fastest receiver averaged 70 to 140.

| wait for a reboot | and for a newcomer | months | calls a year | no full copy left | Mbit/s a node |
|--:|--:|--:|--:|--:|--:|
| 60 s | none | 8 | 0.77 ± 0.08 | 0.03 ± 0.02 | 6.1 |
| 60 s | 300 s, chosen | 16 | 0.84 ± 0.07 | 0.05 ± 0.02 | 4.5 |
| 180 s | 300 s | 16 | 0.96 ± 0.09 | 0.09 ± 0.03 | 4.7 |
| 600 s | none | 4 | 1.0 ± 0.2 | 0.11 ± 0.04 | 6.5 |

Moving each byte once would be 4.2. A longer wait for reboots would use up the margin, so it stays at a minute. A node that returns before its seat has been filled fetches only what it has missed.

We tried the same for a node that leaves. A leave does not wait for one link, so it still copied 1.56 times the leaver's data in the simulator, against 1.18 for a death, and was taken out again.
