# Orphans after a blackout

**The problem.** After a power cut of all nine nodes, with syncs of 300 to 500 ms, the audit sometimes read the keys of interrupted commits only after 10.2 to 17 s. That breaks promise 5.
[Two](power-cut-with-slow-syncs.md) [earlier](syncs-of-a-start.md) fixes had brought the usual case to just under ten seconds, so any delay was too much.

**The time line** came from the nodes' debug logs, in 24 cuts on four crowded cores. A busy disk is always in the middle of a sync, so a step that waits for five disks costs nearly two. This cut had syncs of 475 ms.

| step | syncs in a row | ends at | syncs now |
|---|--:|--:|--:|
| The store opens | 5 | 2.3 s | 2 |
| The start is logged, and other nodes get 2 s to object | 1 | about 5 s | 1 |
| The view is accepted | 2 | 6.1 s | 2 |
| 490 catch-ups, which need only the processor | 0 | 6.7 s | 0 |
| The managers promise, and accept | 4 | 8.4 s | 2 |
| Recoveries that were outbid try again, or ask | up to 4 | 9.9 s | 0 |

**The fixes.**

- **A node serves from RocksDB opened for reading**, while the thread of the first checkpoint opens it for writing. A new WAL file and its folder are synced side by side. That took the start from 2.0 to 0.7 s at 446 ms. A store with lost rows, little room or too few descriptors opens as before.
- **A restarted manager logs a promise while it waits for its vote**, and gives it at once when it has caught up. A promise only restricts, so it is safe at any time. The disk already spoke for the seat then, so a crash that undoes the catch-up keeps it.
- **A restarted node's recovery keeps its ballot in a new view**, unless it has proposed with it. The model `commit` has both changes, and refutes keeping a ballot that has proposed.
- **A node recovers the intents on its own disk from a high round.** Ballots that died in the cut, and nodes that inherit the intent later, would otherwise undo those early promises. These three were measured only together: the simulator's ring of nine went from 8.4 to 6.6 s with syncs of 900 ms.

The same 24 cuts then took at most 6.6 s, where they had taken up to 11.7 s.

**A worse case** showed only in the new story, `orphans_are_read_in_time_after_a_power_cut_under_load`. One node dies three seconds before the rest, so the cut meets its repairs. Each has to be finished, with the witnesses' syncs,
before a second view can seat the new runs. With syncs of 500 ms and all of the above, that took 8.6 to 10.6 s for most seeds, without the store's start.

| further change | gain |
|---|--:|
| Any source that has just started, and not caught up, gives its status without a sync, and not only a member that once had. The model `handover` has that. | 1 s, and 0.5 s of rival recoveries |
| After a reboot, the milestone of an acceptance does not queue behind the last one's answers. | 0.5 s |
| An unfinished proposal is put to the members once enough witnesses have confirmed, and announced once the time for objections is over. The model `witness` needs only the confirmations. | 1 s |

The story now takes 6.55 to 7.35 s, and took 9.55 to 10.8 s before all these changes.

**On real processes**, three audits of twelve cuts at once, on four cores of a machine with a load of 160, still had one cut of 10.5 s. The next took 8.9 s. That run had no debug log. A profile of another showed no hot spot: catch-ups take about a
quarter of the processor, and clients that have waited most of the rest. Earlier logs showed outbid recoveries learning of an abort 0.9 s late, so their pauses now begin at 0.1 s, where they could begin at 0.8. That gain was not measured alone.
Seeds 8102, 17 and 5 then ran one after another, beside other tests on those cores and at a load of up to 244. Their 36 cuts took 3.2 to 8.0 s. The three were not run at once again.

**At first these rules held for all nodes.** `no_batch_starves_when_nine_clients_each_load_a_new_prefix`, which restarts none, then failed. With the ring's seeds 1 to 8 it failed six times, but also five times without them.
So that starvation is older, and is still there. The rules were confined to restarted nodes, since nothing showed a gain elsewhere. The same 36 cuts then took 3.3 to 6.3 s, and one 8.7 s, with two cores for each audit.

**Wrong guesses.** The audit's clock was thought to start when the nodes run. It starts when their ports are bound, before the stores open. To bind later would have passed the audit and helped no client, so that has stayed.
The story's dead coordinator was meant to leave dead ballots, and the repairs that it set off were a surprise.

**Not built.**

- A shorter time for objections. It is all that stops a small former ring that is not cut off.
- Promises for a view without a sync. A late copy of a request could then overwrite a chosen view.
- An abort without the second phase if all five managers have accepted nothing. One of them may be an old disk.

**The cost.** For the moments of a start, RocksDB's indexes are in memory twice. A node that restarts alone outbids any live recovery of its intents once.
