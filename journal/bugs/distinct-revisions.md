# A home-made lock had two holders on a healthy ring

**How it was found.** On five real processes, 30 waiters each put a key without a lease, and took the lock if no key had a lower `create_revision`.
In 43 and 44 of 1,500 rounds two of them held it at once. etcd had no tie. [The earlier fix](shared-revisions.md) had covered only leased keys.

**The cause.** A commit's timestamp was the highest proposal of its replicas, and two clocks can show the same microsecond.

**The rule.** Every attempt has a residue in the low bits of its id, commits only at a timestamp that leaves it, and locks it in every segment that it writes
(`wire/residue.rs`). Two writers of one segment have no timestamp in common, or they conflict. That reduces ties to the argument for key locks, which already covers
splits, merges, changes of view, old disks and recoveries. It needs no further message and no stored field. `testing/models/src/residues.rs` checks it and refutes seven weaker rules,
and the simulator looks for ties in every run.

## The options

| idea | verdict |
|---|---|
| Each seat proposes in a residue of its own. | It was the first plan, and needs no lock. But a transaction that writes in two segments may take its timestamp from the other one, whose seats have the same residues. And a seat's next holder cannot know what a dead one has proposed. The model refutes it. |
| Put a node's number into the low bits. | Revisions are near 2^50.7, which leaves two bits below 2^53. Somebody would also have to hand the numbers out. |
| Send every write through the rows of the leased keys. | All writes of the ring would need one segment, and none could be direct or stamped. |
| One fixed modulus, waited out before the proposal, as leased keys did. | 1,024 is too small for a segment with hundreds of writers between sites, and half a millisecond too long for a commit on loopback. |
| Lock residues for a whole node. | Orphans of one dead segment would block a share of the residues in all healthy ones. So only segments with the same members share them. |
| **Lock the residue in each written segment.** | Chosen. |

**The modulus follows the commit's own time.** With `k` writers in a segment, a random residue modulo `M` clashes with a chance of about `2k/M`, and raises the timestamp by `M/2`.
So a coordinator takes up to half of its recent commit time, or 32 for each request that it has open. The raise has then mostly passed when the commit is decided, and the
coordinator waits only for the rest. Managers used to mark the timestamp as they accepted it, which would have hurried the ring's time. They now mark one that has passed. No argument
rested on that mark, since the other segments never had it. A coordinator takes its residues in turn from one of 16 lanes, and changes lanes after a clash, so a few busy ones do not meet.

**Stamps** leave 0 or 2 modulo 4, by the parity of the sequencer's term. A larger modulus would push the clock that cuts come from. A writer that meets another sequencer's writer with its
residue goes on without a stamp, since that one may stay in doubt for long.

## Why not the whole ring

Take two groups that are cut off from each other. Promise 86 has both go on committing for as long as that lasts, so each must own a set of timestamps that the other never uses. With `N` groups, one of them has at most
one in `N`. There are a million a second, and at most four times as many below 2^53. With 25,000 segments that is 40 commits a second for each, and a wait of 25 ms, where the end of a listing needs
5,000. Shares that follow the load have to be handed out by somebody, and a group that cannot reach that somebody must stop when its share runs out. So distinct revisions everywhere cost either availability or the rate of writes.

Two things come nearer without that cost. Segments with the same members share their locks, so a ring with no more nodes than replicas has no ties at all, unless a node restarts or is replaced during the commit. And
leased keys keep their rows in the ring's own segment, because a lock's queue can lie across a border and promise 80 holds for it. Those rows could therefore not be deleted, and [their outage](outage-of-the-residues.md) stays.

## What remains

Keys without leases in two groups can tie (`writers_of_different_groups_never_tie`), and revisions of unrelated segments do not follow real time. [The manual](../../docs/use/leases.md#recipes-of-your-own) has the safe recipe.

A commit in doubt keeps its residue, which is at most one in 128 of a segment's timestamps for writers without stamps. Others are refused there, and try a finer residue at once.

## The figures

The 1,500 rounds now have no tie. In one run each of the ordinary mix, at 6,000 operations a second on five processes, the servers took 244 µs an operation before and 227 µs after, which is within the noise
of that busy machine. None of 3,073 commits met a taken residue.

A flood of 300 writers into one segment, through five processes and with 16 ms round trips, committed 5,285 and 5,376 times a second, against 5,155 and 5,216 before. At most 8 of 31,000 attempts were repeated, and there were no ties where there had been 36 and 16.
Stamped writers share a residue, so a hot tail has no such limit. With more coordinators than lanes, the rule above predicts that 3 to 6% of 5,000 unstamped writes a second are repeated, whatever the distance. That was not measured.
