# Hot values

**The problem.** On the day of breaking news, everybody reads one article of 300 KB that is edited four times a second. Each reply carried it, and from all three replicas while it was young.

**Why keeping it is not enough.** Each version must still reach 400 nodes. Compressed, that is over 2 Gbit/s, and five replicas have a quarter of that. So readers have to pass it on.

**The name.** A revision would have needed an argument about eras and rival lines. A digest of the bytes needs none, and lets any node serve the value, even from an intent. The rule of reads is unchanged.

Each row adds one thing. All are single runs of `torc-sim days breaking-news --nodes 45 --links 100 --warm-up 10`, and give the ten seconds of the large article. The first three had one node killed.

| | on time |
|---|--:|
| at first | 75.4% |
| compression | 78.9% |
| values named by digest, and passed on through a tree with two children | 98.4% |
| a large value is uploaded before its lock, a sequencer that stays, and a fourth member | 99.35% |
| the tree passes on pieces of 16 KiB | 99.30% |
| the download begins with the nearest reply, or when the value is locked; also the thin sequencer | 99.86% |

Pieces cut the late reads at site a from 1.5 to 0.5%, but site c's rose from 0.7 to 2.0% in that run. The likely reason is that its replica often had the value only as an intent, and sent its askers to another site.
The last row removes that too. Its last five seconds had one miss.

**Not built.** Reads of a small hot key could share rounds through neighbours, as pages do. Sharing within one node gains little, since it has only 45 such reads a second.

**Open.** Another seed, over 25 s with a large article and then another, had 99.899%, so the target is just missed. Nearly all late reads are at site c. A tree of 133 nodes is three levels deeper than those measured.
