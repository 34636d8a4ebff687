# All commits stopped for 14 seconds

**How it showed.** Commit `9bfdddd9` recorded that all commits had once stopped for 14 s on `ccdb26a`, on a shared machine. That sentence is all that was kept: there is no log, and it names neither who saw it nor the load.
`ccdb26a` was being [measured with edits alone](../decisions/thrifty-commits.md#the-figures) at the time, mostly on ten nodes.

**What was tried.** Ten real processes shared two cores, and `torc bench` offered them edits of 10,000 articles. Beside that, one client at each node kept committing two keys, in the first and the last segment, with a deadline of under 2 s.
A preloaded library held or delayed the nodes' syncs. `ccdb26a` was a build with assertions, at 200 edits a second, and `ed8d914` a release build, at 300. So the two columns do not compare the commits' speed.
They give the longest time in which none of the ten clients had a commit, in seconds.

| fault | `ccdb26a` | `ed8d914` |
|---|--:|--:|
| none | 0.1 | 0.1 |
| All disks stall for 3 s | 3.2 | 3.3 |
| All disks stall for 6 s | 6.2 | 6.2 |
| All disks stall for 14 s | **14.5** | **14.9** |
| All disks stall six times for 1.5 s, 0.2 s apart | 1.7 | 1.6 |
| Every sync takes 500 ms, for 10 s | 2.9 | 3.1 |
| All nodes are paused for 3 s | 3.2 | 3.1 |
| All nodes are paused for 8 s | 8.2 | 8.1 |
| Five random nodes are paused for 0.7 s, 14 times in a row | 1.6 | 1.7 |
| 100 busy loops share the two cores, for up to 19 s | 8.9 and 0.9 | 1.1 and 0.5 |
| 200 busy loops do, for up to 43 s | 1.9 and **16.1** | 3.6 and 3.7 |
| The disk of one member of the last segment hangs for 14 s | 0.2 | 0.1 |
| The disks of two do | 0.1 | 0.1 |
| One such member is paused for 14 s | 0.2 | 0.1 |

After each fault, the first commit came within a second, and all ten clients had one within two. No answer was wrong, and all four audits were clean.

**What follows.** A shared machine can bring about such a stop in two ways: its disk stalls for about that long, or its cores are starved. In the second case the clients were starved as well, and that gap was not traced.
Nothing made a stop outlast its cause by as much as a second, and a hung minority stopped nothing. So no bug was found, and nothing was changed. Which cause the original had, if either, cannot be told any more,
so [the entry](unexplained.md) stays.
