# Why reads were late during a repair

**The problem.** On [15 machines of full size](fifteen-full-nodes.md), a tenth of the reads were late while a dead node's data was copied.

**The wrong guess** was the disks. That run's samples show 0.1 to 0.4 ms for a read of the device and 1.1 to 2 ms for a sync, and no node averaged more than 710 of its 1,000 reads a second.
But six of the 13 nodes made only 45 to 50 syncs a second, which is what `pace.rs` allows on a machine that it finds as crowded as can be. Copies and the machines' tunnels made the node's thread wait for a core,
and it answered by gathering its input for 10 ms at a time. A read meets three such waits, and in a large ring they are of up to 15 ms.

Long turns are meant for hundreds of nodes on one machine. A temporary switch capped them in one run of `torc-lab day calm --nodes 9 --articles 150000 --deaths 1`, on six cores that were 94% busy, at a load average of 140.
It changed every five seconds, and each figure is the misses in three of those, among 5,700 operations.

| longest turn | before the death | during the copies | after them | % of a core a node |
|---|--:|--:|--:|--:|
| 10 ms, as it was | 88 | 2,635 | 173, 44, 5 | 28.4 |
| **5 ms** | 33 | 1,256 | 1, 3, 0 | 29.4 |
| 2 ms | | 916 | 7, 246, 22 | 28.5 |

The periods differ in what else happened in them, so this is weak evidence. A node that has a distant site, and gets an eighth of a core or more, now gathers no longer than its own work calls for, which is 5 ms at most.

## Two disks read most values

From the outer sites, a read asks a fourth member early, since a hedge would come too late. That member was asked for the value too, in case the nearest one stalled.
Now it only votes if the value has come, or if a second member is near enough to be asked for it after 28 ms. A site that is far from the others and has one replica still asks two disks.
In a story at the far site, 40 reads had taken 80 loads, and now take under 50.

**Neither change is shown to help on separate machines.** With both, 15 full nodes had 80% on time while three were refilling, 66% after a death, and 58% on poor disks. Three of their hosts withheld a whole core, and no run without the changes was made beside it.

## What a cold operation costs after a bulk load

Three nodes were each loaded with a quarter of a donor's data: 8.3 million keys, in 1,175 table files. They then had 768 MiB with the page cache, which was emptied before each row. These are one node's counts, from one run.

| | reads of the device | KB read |
|---|--:|--:|
| an article, among the first 2,000 | 1.2 | 14 |
| a page, among the first 150 | 1.5 | 118 |
| an edit at one replica, among the first 620 | 2.8 | 29 |
| a start | 1,790 | 33,000 |

Popular keys recur even so early, so a wholly cold operation costs more. A sync was three writes. After its start the node had 76 MB of its own, against 14 when empty, so a full one needs at most 250 MB for indexes, filters and the like.
No storm followed the load. In its first 40 s the node wrote 56 MB, and the expiry of the change index did not stand out.

## A purge that froze the node

A full node that had given up its seats stood still for 50 s. A checkpoint reads all deleted rows for their pointers, here 10 GB. Meanwhile the node's refill filled the next file of the WAL and the buffer behind it, and so its thread had to wait.
Full copies now pause during such a checkpoint. On a disk of 20 MB/s, a node that purged 400 MB had frozen for about 6 and 10 s, and now went on answering (one run each).
The rows are still all read, and clients' writes or a bulk load can still fill the file meanwhile. Tables that counted their own pointers would spare the reading. That was not built.

## Starved nodes blamed themselves

The story in which all machines are starved failed on 16 of 24 seeds, and had passed by luck. The two nodes with the most work keep a fifth of their packets waiting, and the others a twentieth.
A node is now compared with the worst of its peers if most of them have late packets, which left 4 of 24. Excusing its disk as well, whose answers it takes in late, left none.
The price is that two bad machines can hide each other in a small ring whose other nodes are late too.
