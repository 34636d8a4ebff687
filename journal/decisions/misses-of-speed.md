# Where speed fell short at 1fdf7a96

Most figures come from a single run of an earlier commit, and each entry links to its source.

## Speed under failures

**After a pause of a busy range's majority, the misses go on for about 3 s** ([figures](backlogs.md)).

**When a node with hundreds of segments dies in a small ring, its peers are overloaded for some seconds.** All its seats change hands at once, among few nodes. On seven nodes
with 700 segments each, runs with a pause and two deaths had 96.6 to 99.0% on time. The full copies were back after 35 to 52 s at 1 MiB/s, of which 15 s were
the wait for a reboot ([figures](pace-of-repair.md#hundreds-of-small-segments)).

**In a crowd of watches of different wide ranges at one node, events come one or two seconds late.** They [share their reading](../bugs/wide-watches.md), except for batches of more than 8 MiB, which each reads for itself.

**The targets for failures are met only on quiet machines, and not reliably.** On 108 nodes, one run met them for nine of eleven faults. A later one, on machines whose hosts often held
their cores back, met none: it had 98.9 to 99.9% on time while one machine failed ([figures](earlier-trials.md#when-something-fails)). A machine that is short of CPU now and then is late for its own clients, and seldom stays slow
long enough to send them away. Under 8% packet loss, the newest page of a busy listing got no answer for 9 s in version 0.1.0 ([figures](acceptance.md#a-check-from-outside)).
In four simulated runs of nine nodes with that loss and 200 appends a second, no page was refused and the longest gap between answers was 0.23 s. It has not been repeated on real processes.

**Losing a site disturbs the other two, and so does its return.** Without the central site, the others are 60 ms apart, and their worst 10 s had 93 to 94% on time. In the first seconds after any
site returns, some hundreds of edits and pages are late ([figures](long-turns.md#the-table-again)).

**On a busy ring, losing a replica of the busiest range makes some seconds late.** At 80% of peak on one machine, the
worst second of five runs had 85 to 98% on time, where the aim is 99%. No key stalled for more than 1.2 s. The likely cause is that the range's new member
has no CPU to spare for its own clients until its other seats have moved ([figures](long-turns.md#one-machine-at-80-of-peak)).

**Some reads from the disk still hold a whole node up**, chiefly those of old versions for a copy and those for measuring a segment
([details](long-turns.md#still-open)). Each is bounded by the size of a chunk or of a segment. While 3.5 million keys spread from three nodes to six, no node
was silent for more than 50 ms, but their files were in the page cache.

**Repair is slower than its setting, and delays reads.** Between separate machines it reached about half of the default
100 MiB/s, with 99.6% of requests on time ([figures](balancing.md#a-lost-node-on-separate-machines)). While full-size nodes that shared one machine
were being repaired, as few as 35% of reads were on time ([figures](full-size.md#still-open)).

## Speed of reads

**A page of a range with writers everywhere asks every segment of the range.** So does a page of a listing that is read only now and
then, or whose cover is still being opened, which takes some seconds for 1,000 segments. Such a page is blocked by any unavailable segment
in its range. In the simulator, ten counts a second of 280 busy segments tripled the median time of a write, and a quarter of the counts missed
a deadline of 3 s ([figures](covers.md#scans-that-no-cover-can-help)).

**After a large purge, a listing's first page is dear for some minutes.** It has to ask the emptied segments until their tombstones
have been collected and they have been merged.

**Some reads of a key still wait for its writers.** A plain read passes a writer only if that takes a
[stamp](../../docs/design/commits.md#the-sequencer), as writers do once readers have kept meeting them. A read inside a transaction, or of a key without its
value, waits out the commit. An article that has a quarter of all reads and is edited all the time had 99.95% of its reads on time at the worst site, but
only 99.8% just after the traffic had changed to it ([figures](three-sites.md#a-much-read-article-that-is-edited-without-a-pause)).

**Pages of a range that is being written are slow at a distant site.** They take two or three round trips, and more while seats move. At peak's rate of
writes, the newest page had a p99 of 149 to 220 ms at the far site, where the aim is 150 ms. A fresh ring that is given that rate at once is late for its first two seconds
([figures](three-sites.md#the-newest-page-at-peaks-rate-of-writes)).

**Large transactions that keep colliding can overload a ring.** With 500 a second that each rewrote 10 to 100 scattered keys among 120,000, their retries got a tenth of
all other requests refused or made them late ([figures](three-sites.md#the-bots-day)).

**All writes to hot ranges pass through one node.** When that [sequencer](../../docs/design/commits.md#the-sequencer) fails, another takes over within about a tenth of a
second, but pages of those ranges wait for up to half a second. That second had 99.1% of the ordinary mix on time, and 91% of a load that was all on one busy listing. A sequencer
that only stalls is replaced too ([figures](three-sites.md#the-sequencer-fails)).

**The first page of a long listing takes up to twice the CPU of that of a short one**, since it asks two segments. A node with a thousand seats also works for 20 to 44 ms at each tick,
and requests wait meanwhile ([figures](three-sites.md#a-listing-of-1100-segments), [the tick](../bugs/sick-with-many-seats.md)).

**A thousand watchers delay the newest page on a small ring.** 48 nodes at peak's rate of edits had 99.95% on time without them, and 99.4 and 99.8% with them
([figures](three-sites.md#watchers)).

**A watch of a range with hundreds of segments is slow**, even if only one of them is being written. Each batch of changes asks them all,
so it comes about twice a second. To follow a listing that has grown that large, watch it from its newest key on
([why](watches.md#still-open)).

**While nodes disagree about who is alive, a watch can stand still for 4.5 s.** Their feeds then form a loop, which a timeout ends ([details](watches.md)).

## Throughput

**Peak on one machine falls short of 99.9%.** The last run, of six minutes, had 99.6% on time, but only 97.7% of its edits and newest pages. About once a minute the syncs of many nodes
stalled together, which is the likely cause ([figures](acceptance.md#six-minutes-of-peak)). That needs a whole quiet machine, and has not been tried again.
Five nodes that each took as many edits as one does at peak, for four minutes, had no sync of over 200 ms. They gave the disk only a fifth of that run's writes, so the cause may lie in 25 nodes' sharing one.

**The disk is written 3.4 times as much as the edits and their copies amount to**, where the aim is three, and the multiple grows with
the data. Under that load the data folders are two to three times the size of the replicas, chiefly for the old versions. A quiet node is slow to
give back the room of large values that were deleted here and there ([figures](bytes-written.md#still-open)).

**Dropping segments can hold up a node's syncs.** The next checkpoint reads all their rows, and syncs wait for it if the WAL file fills meanwhile. It did not happen in a trial with
3.5 million keys and a light load, where no sync took over 0.1 s.

**Writes are expensive.** A transaction of five keys takes 1.7 to 1.9 ms of server CPU over all its replicas, where the aim is 1 ms
([figures](thrifty-commits.md#the-figures)). A read of one key takes 0.06 ms ([figures](shortfalls.md#the-cost-of-an-edit)).

**A survey for a cover counts too few writers.** It asks one member, which has locked only about three in five of them, or fewer if it is
far from the writers. A cover may thus open where it does not pay, until its root's steward finds the writers too costly.

**Overload is not wholly contained.** Beside a flood of one range or an import, 95 to 99.9% of the other requests are on time, and the flood's
first second is the worst. An overloaded ring refuses edits before reads, and one that is just beyond its capacity on crowded cores refuses more than it
needs to. A ring of hundreds of processes on one machine is late for the first seconds of its traffic, and takes up to ten seconds to adapt to an
overload ([figures](windows.md)).

**Some edits fail in the first seconds after a bulk load** ([figures](peak.md#contention-hiccups-and-the-log)).

**An import into a new ring starts at the speed of its first five nodes.** Writes beyond that wait, and some have to be
retried ([figures](bulk-writes.md)).

**An idle node that holds data uses 0.39% of a core**, where the aim is 0.3% ([figures](idle-memory.md)).

**A large delete can crowd out other clients.** While `torc delete-range` removed a million keys that had just been restored,
up to a fifth of the other operations were refused or late. [The journal](backup.md) has the runs.

