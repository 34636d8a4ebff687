# What the simulator found

`docs/simulator.md` says how it works. Seeds name runs only for one version of the code: any change to timing deals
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

## Planted bugs

Each has a story in `crates/sim/tests/shortcuts`, which the checker must find wrong with the bug and right without.
The last column is the first seed of `torc-sim run --bug NAME` to give a wrong answer; a ring that merely fails to heal
does not count. Stamping is not built, so its shortcut is not planted.

| shortcut | the story | first seed |
|---|---|---|
| `count-across-epochs` | five become six, and two disjoint majorities both create one key | 1 |
| `take-from-suspects` | both sides of a partition create one key | 49 |
| `read-without-fence` | a reader shows a later write without an earlier one from a fast clock | none in 1,500; see below |
| `trust-one-round` | half of a write to two segments shows | 0 |
| `fence-ignores-pending` | acknowledged writes that no replica has applied are missed | 34 |
| `skip-fence-confirmation` | the fence lapses, and then as without one | none in 1,500; see below |
| `page-without-tombstones` | a deleted key returns from the replica that missed the delete | 3 |
| `page-without-cut` | a key between the ends of two pages is skipped | 20 |
| `validate-by-highest-timestamp` | a transaction commits without a key that slipped into its range | 430 |
| `merge-from-one` | a newcomer and its one source are a majority without the write | 54 |
| `forgotten-means-aborted` | a coordinator repeats a write that had committed | 138 |
| `reply-before-sync` | a power cut loses an acknowledged write | 15 |
| `trust-old-disk` | a restored disk and a laggard are a majority without the write | 14 |
| `keep-collected-keys` | two restored disks bring a deleted key back | 226 |

Random seeds are nearly blind to the two fence bugs. Both need two writes, one after the other, with their timestamps in
the opposite order, within one round of one fence. With `--nodes 5 --faults clock,delay,grudge`, seed 1915 finds the
first. None of 12,000 such seeds finds the second.
Whoever changes the fences should write a story.

## Wrong guesses

- *Skewed wall clocks put timestamps out of order.* Hardly: every packet carries a clock, and nodes follow the fastest
  within a round trip. The simulator now backdates those readings, so that clocks stay up to a second apart.
- *Crashes expose a reply before the sync.* Not in 300 seeds. A sync takes less time than the rest of a commit, and one
  surviving copy is enough. Disks now often hang before the power fails. The first try let the hang end at the very
  instant of the crash, and so synced everything.
- *Aiming at kinds of message reaches every rare path.* A forgotten commit needed faults aimed at coordinators too.
- *A planted switch does what its name says.* `skip-fence-confirmation` still waited for the replies, and the timeout
  of that wait hid it. `trust-one-round` read at a stale timestamp, which is a cruder bug. Both were planted anew.
- *A failure under a planted bug is that bug.* Read the anomaly: see the first finding.
