# Bulk writes take turns

## The problem

An empty ring has one group, however many nodes it has. An importer with 2,000 batches in flight sends each through another coordinator, so none of them sees an overload.
All the values reach five replicas at once, time out there, and are sent again. Refusing a share at the door comes too late, and makes the client send its values again too.

## What was chosen

A write that brings one segment 64 KiB, counting 1 KiB for each put, first asks one member for a **pass** (`client/pass.rs`). The member's sluice (`runtime/sluice.rs`) has up to 1 MiB
of passes out, the oldest write first. Meanwhile the values stay at the coordinator, which holds 256 MiB of them at most. The founders' turns stay short, so they split and give seats away while the load runs.
It costs such a write one round trip to its nearest replica. Other requests are treated as before.

`torc bench --phases load --articles 100000 --bulk-requests 2000` on 150 nodes: 4,700 batches, or 2.6 GB with their replicas. One run a row, development builds, on ten cores that others
used too, so times compare only roughly.

| | cores that the ring got | the load | sent between nodes, copies included | attempts aborted | refused as overloaded, or unavailable | at rest after its end |
|---|--:|---|--:|--:|--:|--:|
| before | 2.3 | **gave up** after 65 s, with at most 190 batches in | 18.9 GB | 13,507 | 12,607, 19,740 | |
| passes of a fixed width | 6 | 26 s | 6.5 GB | 532 | 1,208, 303 | 10 s |
| the same, with 300 threads waiting for the cores | 4.5 | **gave up** at 97% | 11.0 GB | 2,317 | 5,703, 3,705 | |
| as it is now (`3e2d15f`) | 6 | 27 s, and a clean audit | 6.2 GB | 394 | 2,651, 13 | 10 s |

A sorted import with eight requests in flight is no slower: 17,500 keys a second before and 18,700 with passes, side by side on 25 nodes each.

## What failed

- **A fixed width.** Once the load had spread, every node let a few in, and together they filled the machine. Now a sluice begins narrow, widens while passes come back in time, and rests after a late one.
  Side by side on 100 nodes each, that aborted 235 attempts in place of 575, and took 36 s in place of 32. The run with 300 waiting threads could not be repeated.
- **The oldest first, whatever its deadline.** With a queue longer than the clients' timeout, passes went only to writes about to expire: simulated, 1,200 writers committed nothing.
  Having them leave half way did not help, since passes then went to those who had just left. Now the member knows how long each stays, and they commit 100 to 200 a second.
- **Keeping the pass until all locks are held.** Writes that also touched a dead segment took a healthy one's bulk writes from 60 ms to 7 s. It now goes back when its own segment has locked.

Between sites, one group takes about 140 writes of 512 KiB or more a second, in the simulator. A load that lasts over a minute may still leave an unlucky batch unserved for that long.

## The 4,031 wrong answers

An [earlier experiment](thousand-nodes.md#what-failed) ran traffic after its load had given up, and did not keep the texts. To see what that gives, a load of 100 nodes was ended with 139 of its 1,405 batches
unacknowledged. Reads, edits and an audit then found 4,739 anomalies, of two kinds: 4,702 keys that were missing, and 37 category entries with a wrong version, which an edit had written although the load never had.
Every one names a key of an unacknowledged batch. They come from 35 batches, and each of those was absent whole. So an incomplete load explains such a count; the first run's own texts remain unknown.
