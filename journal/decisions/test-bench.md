# A test bench with donors' limits

**The problem.** Every benchmark had run on loopback or on fast machines, with a dozen segments a node. Runs of `1fdf7a96` with links of
100 Mbit/s and 55 segments a node then had half of their operations late during a repair. Seven shell scripts each ran one trial without
any such limit, and the simulator had its own copy of the workload. `torc-lab day` replaces them; [the manual](../../docs/performance.md#the-test-bench) has the method.

## The choices

The kernel at hand had tbf, htb, ifb, TUN, BBR, loop devices and cgroups of version 1, but no netem.

| question | options | chosen, and why |
|---|---|---|
| Delay | netem; threads on TUN devices | Threads, since they work everywhere. There are some for each direction of each pair of sites. They look every 0.5 ms rather than wake for each packet, and cost about one core in all at 15 nodes' share of peak. |
| A link's queue | on the node's own device; in a router namespace | The router. Linux holds back a socket whose packets are still on its machine, so a local queue of 2 s would not fill as a modem's does. This was reasoned, not compared. |
| Between hosts | a bridge; routed links with fixed neighbours | Routed. The table of neighbours is shared by all namespaces, and holds 1,024 by default. |
| Disk | a throttle on the shared file system; a loop device each; a FUSE device with one queue | Loop devices, so that one slow disk does not hold up the others' journal. FUSE would count reads, writes and the journal together, but was not built. |
| Far more data than memory | a low memory limit; one that follows the heap; emptying the file cache | A node's own caches have a fixed 370 MiB, so a low limit kills it, and one that follows the heap would do so in a repair. `--cold` empties the file cache. The real ratio needs `--memory-mib` and gigabytes a node, and has not been run. |
| Reusing a ring | carrying on with it; a copy for each run | A copy. A day kills nodes, and a newer build changes the format in place. |
| Cleaning up | signal handlers; namespaces and a janitor | The latter, which also survives `kill -9`. The janitor is a shell that waits for a pipe to close, and then removes the cgroups and the folder. |

## What went wrong

- **Nice values did nothing.** With the delay threads at -15, the 99th percentile of their error was 10 to 35 ms, and of the generator's lag 15 to 74 ms, in six runs
  on crowded cores. The kernel groups processes by session, and nice counts only within one. With real-time threads, and a cgroup of high weight for the generators,
  the two were mostly 1 to 2 ms and 2 to 4 ms on the same cores. Two of those runs still had delays over 100 ms late, for an unknown reason. The check caught both.
- **The bench said that it had kept up while the nodes starved.** A node's main thread had run for 3 s and waited for a core for 8. The row now has that wait, and counts it.
- **A wrong guess** was that the quota of one core in each 10 ms caused the wait. It had throttled 3 of 1,743 periods.
- **A fixed lead for the generators** was too short for an old ring, whose past they first read. They now say when they are ready.

## Does it show the harm?

These are single runs of `1fdf7a96` on 15 nodes with 100,000 articles, about 185 MB a node, at their share of peak. One node died. All ran on six cores that compilers
used too, so the bench fell behind, or would have by today's check. The earlier figures are from a quieter machine, with 3 GB a node.

| segments a node | link | worst 10 s | the earlier figure | whole again after |
|--:|---|--:|--:|--:|
| 62, and a new node joins | 100 Mbit/s, CUBIC | 56.7% | | 18 s |
| 65 | 100 Mbit/s, CUBIC | 44.9% | 50.4% | 29 s |
| 65 | 100 Mbit/s, BBR | 10.7% | 12.3% | 25 s |
| 65 | no cap | 90.6% | | 28 s |
| 17, two runs | 100 Mbit/s, CUBIC | 41.4%, 50.8% | 98.9% | 26 s, 20 s |

The harm shows, needs the cap, and is worse with BBR. No answer was wrong.

**The last row does not agree.** Few segments spared the ring earlier, and did not here. Both runs also fell to about 60% long after the repair, and in the second the nodes waited for a core
for 35% of the time, so crowding may explain it. So may the router's queue, or bursts of 16 KiB where the earlier links allowed 80. Calm stretches had 92 to 99% with the cap and
over 99.5% without it, where the earlier runs had 99.99% with it. Repeat these rows on idle cores before trusting a small difference.

With no delay and no cap, the median read took 7.9 ms, beside 4.0 ms in a ring of `torc up` on the same crowded cores at the same time. Whether the scheduler
or the namespaces add that is not known.

## One workload

`crates/workload` has the data, the mix, the days, their churn and their targets. The simulator keeps only its short keys and its own checker. Its breaking news used to be an article of any size with
a quarter of the reads. Now that takes turns with one of the largest, whose share is what fills half a link. Its seeds therefore play other traffic than before, and its old figures for days do not compare exactly.
