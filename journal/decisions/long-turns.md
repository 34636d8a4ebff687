# Why nodes stood still

## The problem

On 108 nodes [no row of the table of faults met its target](vanishing-nodes.md#the-whole-table). Nodes stood still for 0.1 to 1.3 s when views
changed, and more often as the ring got older. At 80% of peak on one machine, [a failure made whole seconds late](peak.md#failures-after-thin-voters-and-the-sequencer),
and a key once stalled for 11 s. There were four suspects and no evidence.

A profile does not show a rare long turn, so we sampled only those. A preloaded library noted when the node's thread left `epoll_wait`. Whenever that was
more than 15 ms ago, a second thread had it write down its stack, every 20 ms. `perf record -g` on the thread, cut to the moments of the late requests, would show the same.

## What the stacks showed

The first trial had 36 nodes on 12 machines at three sites, with a pause, a loss of power and a lost site. **Over half of its 1,466 samples were in one function**, which cleared
a range when a replica was dropped or made thin. The history and the change index have a bucket for each second, and it looked into every one, with two reads of
the disk each. That is why it grew worse for the first five minutes of a ring's life. Measuring a segment, the first suspect, was not among the common stacks.

| option | why, or why not |
|---|---|
| Delete every bucket without looking | No reads, but 600 range deletions for each replica however idle, which later scans must pass. And a hold makes the number unbounded. |
| Leave the old rows to expire | A stale entry in the change index would claim a version that the replica does not have. |
| Wipe in steps | This was chosen, and is the only one that was built. The replica gives up its claims first. The garbage collector then deletes six buckets or 4 MiB at a time, each after a dry run. |

The price is that a node which still has an unneeded copy takes a thin seat somewhat later. A node without one now skips the wipe altogether.

With that gone, the next two came to the top.

**The garbage collector searched for its first bucket after every change of view.** RocksDB keeps deleted runs until the next checkpoint, and passing each took one read.
Our first mend let the dry run go on loading for as long as the search advanced. That left turns of 190 ms, because the progress was kept in the history's small cache,
which evicted it. Now the search goes only as far as memory can tell, and the collector's own cursor keeps the progress.

**A copy asked the history about every young key**, and nearly always in vain. It now finds empty buckets with one scan, the table has a Bloom filter, and the remaining lookups
count against the copy's pace.

| one run each | turns over 100 ms | the longest |
|---|--:|--:|
| 36 nodes, 5 minutes, at the start | 33 | 1,232 ms |
| 108 nodes, 17 minutes, with the wipe and the collector mended | 1 | 101 ms |

Pauses that the trial itself made are left out.

## Reads that had no time for a hedge

A slow member was asked last, even if the member that took its place was 40 ms further away. It is now asked as well. And while a site is away, a read asks a fourth member
if that is 30 ms away or more. Without that, ten seconds of the first table below had 93% on time, all of it at one site, while the host of one of its machines held
cores back. We take that machine for the cause, but have not shown it.

## The table again

[Results](earlier-trials.md#when-something-fails) has both runs on 108 nodes, which were built without whole-program optimisation. Site a's cuts lasted about 130 s.
The first run met the target for nine of the eleven faults. **The second, on later code and other machines, met none.**

| | first run | second run |
|---|--:|--:|
| The share of a core that the host held back, on the median machine | 6% | 24% |
| The same on the worst machine | 20% | 100% |
| Turns over 100 ms | 1 | 25 |
| The longest turn | 101 ms | 184 ms |

In the second run the commonest stack was a thread that was waiting for a core. Two of the 28 machines that were never struck had 39% of those machines' misses in the first nine minutes, and their hosts held back 54 and 84% of a core.
So the machines are the likely cause. But the code had also gained windows, commits that ask only a majority, files of values and the fourth member, and the two were not run on the same machines.
The worth of the fourth member is therefore unproven.

In the first run, nodes called themselves slow 25 times in 17 minutes, and 18 of those were on machines that the trial had struck. The 99.73% that a calm ring once had is
not explained by any one change, and 99.93 and 99.88% are still below the 99.99% of version 0.1.0. Within the first run, the seconds in which some host held a core back were hardly worse than the others.

Two more things were seen on 36 nodes, once each.

- A machine lost 5% of its packets for three minutes. Its nodes called themselves slow after 3 s and sick two minutes later. Their clients had left within seconds, and at the next look, a minute later, they had no seats.
  The other machines had 99.945% on time over those minutes.
- All machines lost power at once. The ring served again 4 s after their start, and had 99.96% on time from the tenth second to the sixtieth. The audit was clean.

## One machine at 80% of peak

Tracing `scripts/fail-under-load` found five causes.

- **The benchmark was too busy.** Each of its three threads used two thirds of a core, and the reads that no node had found slow came in bursts on the endpoints of one or two threads.
  It now has a thread for each 10,000 operations a second. To compare with older figures, give `--threads`.
- **A stall fed itself.** After the disk had hung for half a second, thousands of readers each waited for thousands of intents, and the watchdog compared every pair. The ring needed
  10 s to recover, which is the stall that had been seen before. A reader now waits for only some of a backlog and then looks again, and an intent is marked when somebody waits for it.
- **A node that woke from its pause took over as the sequencer.** It had read an old report of silence, and got no answer over its broken connections. A node now takes no such step for two seconds after a pause.
- **The tail's new member was the source for its own moves.** It gives its other seats away to make room, and served those copies just when it was busiest. Another member now does.
- **Those copies searched the history**, as above.

Five runs in a row followed, on a 32-core machine that ran nothing else, with `7f2c2f5` and the fourth member of `266fbb1`. **None kept every second at 99%.** No answer was wrong, and all audits were clean.

| run | worst second | longest stall of a key | server CPU, µs | the host held cores back for |
|---|--:|--:|--:|--:|
| 1 | 84.7% | 1.2 s | 284 | 225 s |
| 2 | 98.1% | 0.5 s | 269 | 59 s |
| 3 | 93.7% | 0.5 s | 275 | 110 s |
| 4 | 92.5% | 0.8 s | 267 | 8 s |
| 5 | 85.3% | 0.6 s | 284 | 6 s |

In three of them the worst second came about five seconds after the kill, and nearly all its misses were reads that had waited outside the nodes. These runs were not traced. In
traced runs on another machine, most such reads had been sent to the tail's new member, which has the tail's work on top of its own share until its other seats have moved. The ring also used 18 or 19
of the 32 cores, which leaves little for the copies. Sending that node's clients elsewhere for a while is the next thing to try.

The nodes still send each other 64 to 69 GB in such a run, against 55 to 60 GB before thin voters and the sequencer. That was not looked into.

## What the tests found

Two stories in the simulator began to fail although nothing near them had changed. Each also failed for some other seeds, and had a real cause.

- A merge of the segment with the leases' renewals began all their countdowns anew, in 2 runs of 96. The watched ranges now outlast splits and merges.
- A bulk write that met one other at an idle member was sent to queue at a distant one, in 7 runs of 39. The limiter now begins with room for two.

Charging the lookups of moves for balance to the throttle that repairs share was a mistake. About one seed in 1,700 then had a repair wait for minutes, until `8c608bc` parted the two.

## Still open

- A copy still reads some old versions on the node's thread, when the history's cache has evicted what the dry run loaded.
- In the second run, the collector's search through what RocksDB has in memory was the commonest work in long turns. It never waits for the disk, but nothing bounds its length.
- The transaction records of a dropped replica are deleted in one turn. A node that came back on an old disk and had lost 50 seats once stood still for 63 s, and stacks of a second such case confirmed this cause.
  It is now done once for each segment, as its wipe ends. The same faults then brought no long stall, and [one segment's share has since been cut into steps](../bugs/pile-up.md).
- In the second after a site returns, some hundreds of edits and shared pages are late. The edits wait for locks, probably those of the returning site's backlog.
