# Clients first on a poor disk

**The problem.** On 15 machines of nearly full size whose disks did 300 operations a second, 17% of operations were on time, and no edit. A node made 120 syncs a second, at two or three operations each, so nothing was left for cold reads.
Its cache was 320 MiB, whatever memory it had.

All figures below are from a machine whose cores and disk were crowded by other work, one run each. Counts are sound. Times and shares on time are rough.

## Syncs

| option | why it was or was not taken |
|---|---|
| A fixed gap of 25 ms | Every edit would pay for it three times, also on a good disk. |
| `O_DSYNC` in place of a write and a sync | It saves an operation only on drives that can force one write through. Not built. |
| A gap of 16 times the mean wait beyond twice the quickest sync, up to 25 ms | Built first. The machine's noise alone held it at its most: 39 syncs a second, and a median edit of 208 ms. 99.36% were on time. |
| **The same with 5 ms allowed for jitter, up to 20 ms** | Taken. 93 syncs and 189 writes a second, a median edit of 162 ms, and 99.85% on time. |

Those are of `torc-lab day poor-disks --nodes 9 --articles 40000 --seconds 60 --cold --churn 0`.
With a node replaced in a day of 90 s, **the target of 99% has not been seen to hold**. The share followed how long nodes waited for a core: 75.1% at 29% of the time, 91.4% at 20%, and 98.4% at 15%. Beside the second, `a4cb15ee` had 88.8%. At 21%, a day with no cap on the disks had 92.6%, and 15 nodes on poor disks 91.7%.
At 5% it was still 98.4%: two sites had 99.85%, and the farthest 95.4%, with the worst ten seconds during the repair. The newcomer's link was full at its peak, and so were one disk's reads. Which of the two did the harm is not known. The bench fell behind in every run.

A gap only delays a client that waits for each sync before it asks for the next. So the node counts the requests in the second half of each pause, and mostly leaves pauses out while those are few.

The WAL grew by 64 KiB at a time, and each new length costs a commit of the file system's journal. A file was reused only if it had filled before its age of one to four minutes, which at a donor's rate it often had not.
It now grows by an eighth, up to 1 MiB, and is reused once it has reached an eighth of its full size. That was not measured alone.

Files of values, the scrub and the reads of copies rest for seven times as long as each step took, within a bound. **RocksDB's flushes and compactions are not paced so.** Its C interface has only a fixed limit in bytes, and a flush is some twenty syncs at once.
The bench caps reads and writes apart, so it cannot show how much fewer syncs help reads.

## Cold reads

`cargo run --release -p torc-storage --example cold_reads -- FOLDER 200000` counts reads of the device, with ten times as much data as memory.

| reads | before | indexes in memory, blocks of 16 KiB, reading ahead | **the same with 8 KiB** |
|---|--:|--:|--:|
| an article, if the pointers take twice the block cache | 1.54 | 1.53 | |
| an article, at Tallgrass's share of pointers | | 1.00 | 1.00 |
| 125 entries of a category | 4.1 | 2.6 | 3.3 |
| 125 revisions, oldest first | 6.9 | 2.9 | 3.1 |
| the newest 125 of 200 revisions | | | 1.1 |
| the newest 125 of 2,000 | 7.2 | 5.2 to 6.2 | 7.6 |

Blocks of 16 KiB failed `worse_damage_to_versions_costs_only_the_rows_near_it`, since damage costs whole blocks. RocksDB reads ahead only forwards, so a short span is fetched whole before it is read backwards. **A long one still takes a read for each block.**
With the files of level 0 out of the page cache too, a page took 24 to 28 reads before, since each of them spans all keys.

An article takes one read only while its pointer's block is cached, so scans no longer fill that cache. Where articles and revisions alternate in key order, it takes two. To keep each pointer in the row cache would mend that, for about 290 bytes an article. It was not built.

## Memory

Three nodes with 1.1 GB each, of which one was in a cgroup of 2 GiB, loaded 250,000 articles, served the mix and were then crawled. With a cache of 640 MiB that node reached 1.09, 1.37 and 1.52 GiB. That left too little for 256 MiB of bulk writes and the clients' buffers on top.
So the cache has 512 MiB, and shrinks while the process has over two thirds of its memory. A larger machine is not used unasked, since a donor is promised 2 GiB and many nodes may share one. No node of 19 GB has been run.
