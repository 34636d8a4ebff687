# What these fixes cost

Each bug's own entry gives its cost. This page has the sum.

**Speed.** `fd46961` and `5740236` ran in turn, three times each, on a quiet machine of 32 cores, with `scripts/measure 9 --articles 50000 --rate 15000 --warm-up 10 --duration 40`.

| | server CPU for an operation, in µs | p99 of a read, in ms | p99 of an edit, in ms | on time |
|---|---|---|---|---|
| before | 228, 203, 204 | 12.7, 10.6, 10.5 | 39.4, 33.2, 32.7 | 100% |
| after | 230, 212, 224 | 12.6, 11.4, 12.5 | 40.1, 36.0, 39.2 | 100% |

The later commit took more CPU in each pair, and its median is 10% higher. That is within the spread of the earlier one's runs, so the size of the cost is uncertain. Peak was not
measured again. A restore takes longer, since its writes are named, and so do watches of many different ranges with large changes.

The fixes that followed were measured in the same way, `4713910` against `e40a3cc`.

| | server CPU for an operation, in µs | p99 of a read, in ms | p99 of an edit, in ms | on time |
|---|---|---|---|---|
| before | 219, 225, 234 | 11.7, 12.8, 14.1 | 36.6, 40.8, 56.3 | 99.998 to 100% |
| after | 241, 216, 226 | 14.4, 11.9, 12.8 | 44.6, 37.9, 40.1 | 100% |

They show no further cost, though one of a few percent would be lost in the spread. The later commit moved 22 to 31 seats in a run where the earlier moved 14 to 19, and its nodes sent each other about
15% more bytes. That seems to be the balancer's scatter. In four more pairs, of `4713910` and `cb655d5` at 3,000 operations a second on three crowded cores, the earlier moved 10 to 26 seats and
sent 1.22 to 1.75 GB, and the later moved 7 to 22 and sent 1.20 to 1.48 GB. The bytes rose and fell with the copies. In none of those runs was a node suspected or a member evicted. They do not rule out a difference at the higher rate.

`4713910` was then measured against `2e072f4`, which has many later fixes.

| | server CPU for an operation, in µs | p99 of a read, in ms | p99 of an edit, in ms | on time |
|---|---|---|---|---|
| before | 252, 230, 248 | 16.3, 13.4, 15.3 | 52.1, 42.0, 48.4 | 100% |
| after | 259, 224, 245 | 15.6, 13.4, 15.6 | 48.5, 46.7, 49.5 | 100% |

Again no cost shows beyond the spread. Nor does one in three pairs of `ed8d914` and `13129a0`, which lacks only the last fix. An operation took 240, 227 and 235 µs before, and 233, 216 and 230 after.
Five of those runs were all on time. The last one of `13129a0` had 99.4%, on a machine that waited 18 s for its processors.

**Availability.**

- After a power cut, a range waits for [witnesses](revived-views.md). That takes a small ring 2 s longer, and a ring with only one or two spares needs them back, or `torc recover`.
- A ring whose [last spare has died](last-witness.md) needs `torc recover` after a power cut, and [to replace a member](unheard-acceptances.md) takes one more sync in a row.
- A few schedules with several lost or old disks [need `torc recover --overrule-witnesses`](late-views.md), or end a range's history.
- A healthy group that [finishes a dropped proposal](unfinished-views.md) may lose a voter for the time of a repair.
- [Two groups for one range](rival-groups.md) both stop when they meet, until a person chooses one.
- While much of the ring is silent, `torc recover` [needs `--not-a-partition`](recover-in-partition.md).
- A recovery that gives writes up [ends the history](given-up-history.md) of its keys, and the ring's revisions leap by a year there. `TimeToLive` is then refused until each lease's next scan,
  a held revision below a `Compact` is refused until its hold is renewed, and a commit that only the lost nodes had locked is no longer finished. No watch can wait for a revision that is half a year away.
- A member that was given up [calls for a ruling](paused-majority.md) if it returns and its segment was being written, and a majority of them stops the range until then.
- A following backup waits for a majority of each of its segments to say when writes were last given up, and `--keep` may keep one more full backup.
- A machine that was restored with its memory, and in rare cases a disk that has run twice, [calls for a ruling](forgotten-promises.md) if the history no longer shows its last write. So does a node that has missed [more than 4,096 views](proof-of-descent.md).
- A restored disk, or a member that has missed views that it promised, serves nothing until it has [compared its copy](forgotten-promises.md). That takes one round trip, or one for every 64 keys if its newest version is not confirmed or [has gone in a split](comparing-across-borders.md),
  which has not been measured on a large segment. The locks of a disputed commit last until the ruling. Each written replica's record is saved once more a second, and a transaction's anchor is always a segment that it writes.
- A transaction that began before a ruling is [recovered by each manager](late-aborts.md), and [its commit takes one more round](two-outcomes-in-one-segment.md#a-member-that-had-missed-the-abort). If a member of one of its segments is down,
  its keys there may stay locked until that member is back or has been replaced. A view grows by one timestamp for each ruling that it lists.
- A transaction that is aborted after a recovery gave up its anchor's writes is recovered by each member that has locked for it, and its client is told that the outcome is unknown. Each of its keys takes a row on disk until it is written again,
  and [is compared in every view](commit-heard-by-one.md), again and again while a member is down. If its replicas differ, it gets a version that no client has written.
  Until the comparison has ended, a read that covers the key takes a further round, gets the values from every member, and [waits for a majority that agrees](commit-heard-by-one.md#reads-before-the-audit-has-ended).
  With two other members down, such reads stalled for 3.6 to 8.7 s in eleven runs on real processes, and in a twelfth until those members were back.
- A node that a ruling overrules [reads and deletes its transaction records](overruled-aborts.md) of that range in one turn.
- A member that asks whether a later view descends from its own [is reported as not voting](outranked-voters.md) meanwhile, so `torc safe-to-stop` does not count it.
- Just after most witnesses have died, [a repair takes about a second longer](unreached-witnesses.md). It waits for as long as witnesses answer probes but get no milestone. Dead witnesses are [asked after](returned-witnesses.md) every two minutes.
  A member in a crash loop is not awaited, so until two minutes after the loop one node fewer must have failed to reach the witnesses.
- A data folder that was refilled, or whose boot token was restored as a file, [counts as rebooted](restored-tokens.md).
- If most of a group's folders, but not all, are copied file by file at once, [the group waits for `torc recover`](copied-files.md). Where a hypervisor [announces restores](announced-restores.md), each turn takes one more system call, and any resumed snapshot counts as a reboot.
- A candidate [waits for its own sync](forgotten-candidacy.md) before it is seated. One that leaves [takes one more view](leavers-that-are-missed.md), and keeps its folder if the group cannot choose one.
  A copy for a leave [sends each member two messages a second](endless-leaves.md).
- After a stall of its disk, a proposer [waits up to 14 s longer](repair-with-slow-syncs.md) for a phase that cannot succeed.
- A node that has been out of reach is [passed over for two minutes](lossy-spares.md) if another is as good. The seat of a node that keeps restarting [stays thin until the copy is done](seat-back-to-a-crash-loop.md).
- If no node can catch up, a group [makes up to four needless copies](stuck-members.md) in the first quarter of an hour, and ever fewer after that.
- A start [opens RocksDB twice](syncs-of-a-start.md). [Runs of tombstones](saved-tombstone-runs.md) are in memory twice, and take a few small writes for one deletion in 32.
- In a long and even flood, a node's lag [may climb to 15 ms every 20 s](overloaded-for-good.md).
- A member that has been away for an hour in a ring without a spare [copies its segments in full](garbage-without-a-spare.md).
- To get a waiter's key by its name [takes a second round](keys-adopted-by-a-read.md), and keeps the key in the queue. So does asking for it, or for the first of the queue, in a transaction that may write.
  That now holds [with filters and partial rights too](filtered-first-key.md).
- A new wide watch may [wait a third of a second](two-watches-as-a-crowd.md) behind others whose views are unknown.
- After a start or a jump of the ring's time, a wall clock that has newly gone wrong is [reported a little later](clocks-blamed-for-a-leap.md).
- In a crowd of [wide watches](wide-watches.md), events come one or two seconds late. A crowd of narrow ones that are behind catches up over several turns.
- A transaction that only reads in one of its two segments [has no direct votes](locks-of-a-commit-in-doubt.md), and takes one more message delay between sites.
- A recovery [asks its stand-ins first](stand-ins-that-leave.md), which takes a round trip and a sync, and three seconds more for each spare that is silent.
- Every request and heartbeat is [about five bytes longer](short-digests.md), and each ancestor in a pedigree about twelve.
- A transaction of puts with several segments [reads first](doomed-transactions.md) while a majority of one of them is slow to answer, which takes one more round trip.
- So does a transaction that [writes a row of a lease or a residue](outage-of-the-residues.md) in such a segment.
- A leaver [waits up to five seconds for the answers to its resignation](unheard-resignations.md) as a witness, and keeps its folder if too few come. It [counts members that it does not witness too](many-leavers.md), so more folders stay while most of a group is stopped or has just restarted.
- After a quick restart of the whole ring, the first commit waits for up to 2 s.
- Requests and unread answers [have 455 MiB](reserve-beyond-the-bound.md) before only small ones are let in. Just after a leap, `LeaseTimeToLive` [waits for the lease's next scan](refusals-after-a-leap.md), and the scanners of long leases wake every two seconds.
- Revision -1 in a `Txn` [is refused after a `Compact`](differences-from-etcd.md), and a `Txn` whose puts need a key or a lease reads those before it is refused for a revision.
- A renewal [waits for an earlier one](backlogs-of-renewals.md) of the same lease on its stream.
- `Lock` and `Campaign` calls for one name [take turns to join](crowds-at-a-lock.md). One may wait two seconds behind a call that is stuck, and an overload is reported at least three seconds later.
- Large reads at one node [take turns](unbudgeted-reads.md), and some may be refused.
- A following backup [asks every segment of its range for the time](readings-of-one-segment.md) once a second. With 1,200 segments, that raised an idle ring's CPU from 10% to 30% of a core. An outage of any of them leaves a span that `--until` cannot place.
- A backup, restore or import [waits twice as long](backups-on-a-slow-link.md) after each attempt that has run out of time at a node that is alive.
- A slow renewal may be [answered after later ones](renewals-behind-a-stuck-one.md). A JSON stream [sends its status](status-of-a-failed-stream.md) only with its first response, or after ten seconds.
- A cancellation of a watch that has waited for two seconds is [answered before earlier requests](requests-behind-a-stuck-create.md).
- A full ring still grows by the [receipts of named requests](named-deletes-on-a-full-ring.md), of up to 16 KiB each.
- A restore or an import needs the segments with the leases, and `--until` [refuses times that it cannot place](restores-to-a-time-of-day.md).
- To [create a key with a lease](shared-revisions.md#the-cost) takes about a millisecond longer and two round trips between sites, and needs the segment with the rows of the residues.
  The pages of a hot listing of such keys took three to four times as long, and 327 of 500 simultaneous puts with leases in one `NAME/write/` folder were refused as too many, where none had been before.

**Formats.** The wire format went from 9 to 13, and the disk format from 6 to 10. Older peers and folders are refused, so data has to come over in a backup.
