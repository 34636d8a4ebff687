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
