# What the simulator found

[The page on testing](../../docs/testing.md#the-simulator) says how it works. Seeds name runs only for one version of the code: any change to timing deals
them anew. So whatever a seed has shown is kept as a script or a check, and the numbers here are only a guide.

## In the protocol

1. **A wrong revision.** A read of one key was answered at the timestamp that it had marked when it began. If it took
   longer than the history is kept, the key could be deleted and its tombstone swept meanwhile, and the answer was
   "absent" at a revision at which the key was there. The revision is now at least the replicas' sweep floor.
   It took clients that wait for twenty seconds, and turned up in a search for a planted bug that had nothing to do with it.
2. **A reader that spun.** The cache of views refused a view if it knew a later one for any part of the range. A former
   member knew no better view to offer, so the reader asked it again at once: 77,000 requests in a second. The cache
   now keeps the latest view for each key. It showed only as a slow seed on 100 nodes; such a flood now fails a seed.
3. **A ring that was never founded.** The founder was asked to leave before it had drawn up the first view. It held
   nothing, so it said that it had handed over, and its disk was destroyed. It now says that its disk is needed.

Random seeds had missed everything in `holes-found-by-attack.md`, three lost writes among it. Passing seeds are weak
evidence about a schedule that needs four or five coincidences.

## What took 100,000 seeds

Each of these is rare enough to slip through a few thousand.

| commit | failed | why |
|---|--:|---|
| `2765282` | 11 | A node was given a seat before its id was on disk, crashed, and came back as somebody else. And where half of all probes lie, live members were evicted one after another, each change cutting short the last newcomer's merge. |
| `33a3bdb` | 2 | A recovery that found no stand-ins was never finished. A read of many segments started over whenever one changed its view, and so never ended; on 1,000 nodes that was also a flood. |
| `36cb39b` | 1 | **A lost write.** An operator gave up a member that had not caught up, and the recovery forgot its predecessor too, whose disk had the write. Now it waits for that disk. The script is `giving_up_a_successor_does_not_give_up_its_predecessor`. |
| `6a2863e` | 10 | If that predecessor was gone as well, the range waited for ever: neither `torc recover` nor the simulated operator named it. |
| `0f4efdb` | 0, and 1 of 320 on 100 nodes | A read of every key took 5.9 s where history was kept for 2.9, and so began anew for ever. A slow read now holds its own snapshot, as a backup does. |

The lost write was there all along, and two full runs had not shown it. It showed when unrelated changes dealt the seeds anew.
So a clean run of 100,000 bounds how common a bug is, and no more. Three of these six are in the operator's recovery, which
the models leave out; it deserves one of its own.

## Planted bugs

Each has a story in `testing/sim/tests/shortcuts`, which the checker must find wrong with the bug and right without.
The last column is the first seed of `torc-sim run --bug NAME`, when the bug was planted, to give a wrong answer; a ring that merely fails to heal
does not count.

| shortcut | the story | first seed |
|---|---|---|
| `count-across-epochs` | five become six, and two disjoint majorities both create one key | 14 |
| `take-from-suspects` | both sides of a partition create one key | 71 |
| `trust-one-round` | half of a write to two segments shows | 0 |
| `read-without-fence` | a reader shows a later write without an earlier one to a segment with a fast clock | none |
| `skip-fence-confirmation` | the fence lapses, and then as without one | none |
| `fence-ignores-pending`, `fence-timestamp-from-proposals` | a pending writer was acknowledged above its proposals, and a later one shows without it | none |
| `fence-reopens` | a duplicate lets a later write in below the timestamp | none |
| `stamp-before-locks` | a reader shows a write whose other key was still absent after the reader's instant | none |
| `stamp-everywhere` | a reader cuts by a view that never heard the timestamp, and misses an acknowledged write | 335 |
| `cuts-may-retreat` | a later reader misses a writer that an earlier one is waiting for | none |
| `page-without-tombstones` | a deleted key returns from the replica that missed the delete | 11 |
| `doubt-means-alive` | the same, when the other replica's level cannot tell | 13 |
| `doubt-means-deleted` | a key vanishes because a replica that missed it has a later tombstone nearby | 39 |
| `page-without-cut` | a key between the ends of two pages is skipped | 9 |
| `validate-by-highest-timestamp` | a transaction commits without a key that slipped into its range | 54 |
| `merge-from-one` | a newcomer and its one source are a majority without the write | 94 |
| `forgotten-means-aborted` | a coordinator repeats a write that had committed | 46 |
| `reply-before-sync` | a power cut loses an acknowledged write | 14 |
| `trust-old-disk` | a restored disk and a laggard are a majority without the write | 1 |
| `keep-collected-keys` | two restored disks bring a deleted key back | 69 |

"None" is none in 500. Random seeds reach these paths often: 3,000 of them made 55,000 fenced snapshots and 40,000
stamped ones, 3,300 of those by a view that was not read, and met two stampers at once 27,000 times. Yet they are nearly
blind to mistakes there, which show only if two segments' clocks stay apart while several calls fall within one round.
Whoever changes the fences or the cuts should write a story.

## Wrong guesses

- *Skewed wall clocks put timestamps out of order.* Hardly: every packet carries a clock, and nodes follow the fastest
  within a round trip. The simulator now backdates those readings, so that clocks stay up to a second apart.
- *Backdated packets keep two groups' clocks apart.* Levelling carries a clock too, from group to group within seconds.
  The stories that need two paces turn it off.
- *Crashes expose a reply before the sync.* Not in 300 seeds. A sync takes less time than the rest of a commit, and one
  surviving copy is enough. Disks now often hang before the power fails. The first try let the hang end at the very
  instant of the crash, and so synced everything.
- *Aiming at kinds of message reaches every rare path.* A forgotten commit needed faults aimed at coordinators too.
- *A planted switch does what its name says.* `skip-fence-confirmation` still waited for the replies, and the timeout
  of that wait hid it. `trust-one-round` read at a stale timestamp, which is a cruder bug. Both were planted anew, and so were
  `stamp-before-locks` and `fence-timestamp-from-proposals`, which read at timestamps that nobody would choose.
- *A failure under a planted bug is that bug.* Read the anomaly: see the first finding.

## A cap that outlived its fault

Seed 78000310 seemed to break promise 14. Three of seven disks were wiped, two other members were killed, and eight seconds after the faults had ended those two still did not vote. The first guess was a gap in the rules for continuous members.

The trace showed otherwise. A third survivor's disk had been capped at 5 KB a second, and lifting the cap did not move the syncs that were already queued. Its queue lasted 11.0 s beyond the end of the faults, and a bare majority needs every member. With that queue counted as a hung disk, the group chose its next view 12 ms after the last sync, and the seed passed. The product was right. `killed_members_of_a_bare_majority_of_seven_outlast_a_hung_disk` tells the same story without the seed.
