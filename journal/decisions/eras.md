# Every recovery begins a new era

**The problem.** `torc recover` used to run inside the ring. The survivors of a segment chose a next view without the lost members, and then decided its open transactions by Paxos again. Each
fix left a smaller hole: [forks and rulings](../bugs/rival-groups.md), [outranking](../bugs/outranked-recovery.md), [canvasses](../bugs/two-outcomes-in-one-segment.md), [doubts and audits of keys](../bugs/commit-heard-by-one.md). In the last one, a surviving manager
had accepted votes that the lost managers then aborted. A plain, truthful recovery committed them at one replica of a healthy segment, for good, and `torc status` said nothing.

**How it was found.** By reading which flips of an outcome the doubts covered, which was only from commit to abort. A race on 18 processes then showed it in 6 of 14 runs, and a story in the simulator in 5 of 5 seeds.

**The cause** is common to all those holes. A recovery could give a transaction a second outcome, and nodes that had heard the first could still talk with the rest.

## The choice

The whole ring stops, and begins again from the disks that are in reach. [Membership](../../docs/design/membership.md#eras) has the rules and the argument. The price is a pause of every range, and that nodes which were
merely silent lose their copies. Each cheaper rule was refuted by an exhaustive model, and is a planted bug there.

| option | why it lost |
|---|---|
| Expel the lost nodes by id | They seat a spare that is on no list, and it delivers their commit. |
| Fence, and abort what is open | One member in reach has stored the commit. |
| Let silent or former members keep their copies | One returns with a version that the others never had. |
| Merge from a majority | Two members merge from different majorities. |
| Work on after signing, or skip the restart | An old decision arrives between two members' merges. |
| Demand a majority of the ring | There is no list of nodes to count, and the loss of two sites must be recoverable. |

## Decisions on the way

These were weighed on paper. Only the chosen side was built.

- **The era is a field beside the ring's id**, and does not replace it. Backups compare that id, and its row on disk keeps its format.
- **A repeat plans from mixed eras.** The first idea was to finish a half-installed plan before making the next. But no node has the whole plan, since each gets only the views that mention it. With some 10,000 views the whole would be megabytes for each of 400 nodes.
- **Seals are ballots, and can be released.** Otherwise an operator who declined a loss that showed only after the sealing would have left the ring stopped. A seal is released only if no plan was issued under it.
- **An era does not supersede the seals that its signers have seen.** That would have stopped a node with a stale plan sooner. But then a loser that is recovered in isolation, to export its data, could stop the real ring.
- **The merge is an ordinary catch-up.** A seat's origin says which copies it waits for, so the transfer, its bandwidth and its rule for stale copies are the ones that were there.
- **Empty seats are thin**, as far as a majority stays full. With full ones, a lone survivor's range would have waited for two bulk copies.
- **Only views that were adopted count**, and a merge that some source has missed is split again. So installing a plan never joins two copies.
- **A node that holds nothing follows by itself.** It has no folder worth keeping, and nobody should have to visit it.
- **Closed commits are announced again to lossy ranges.** Those who had confirmed one may be gone. The managers could then forget it before any member had asked, which a story shows. On paper, one member could also hear "committed" and, a moment later, another "forgotten".
- **A healthy range's history ends if it drops an orphan.** The model showed that a member may have applied the write, and shown it to a reader. [An exception](../bugs/holes-in-eras.md) for groups that had all signed was wrong.

## Wrong guesses

The first 700 random seeds with recoveries gave 14 failures, of which 6 were the simulator's own. These were the product's, in those and later seeds.

| mistake | what happened |
|---|---|
| A sealed node ignored nodes that wanted to join. | A sealed minority could never become a majority, so no plan could be made. |
| A seat that an earlier plan had left unfilled counted as one without a past. | Both sides of a cut found a majority, and each was told that it lost nothing. |
| A sealed spare waited for the highest seal that it had signed. | That command was dead, and another had ended the era. |
| Sealed nodes were to be found through views and witnesses. | Nobody names a new spare, and sealed nodes do not gossip. They now remember who has called. |
| Orders were repeated every second, whatever the patience. | With less patience than that, every signer seemed dead, and the rounds never ended. |
| A disk forgot the run in which its copy had caught up. | After sixteen restarts, a recovery took it for an old disk. |
| A repeat that lost a further copy kept the earlier leap, if the range had not served. | Members had merged writes that the same stretch of time then lacked. It now leaps again. |
| A lease was taken to have a renewal. | Only the renewal's range was lost, and asking for the lease's time stopped the node. |

Three more were found by reading. A twin, or a signer that was rolled back, could sign the same seal with other contents, so a plan now names the run that sealed each disk. A copy without a seat waited for any member to merge it, although a thin one leaves the older writes out. And a roll call waited for copies that were gone, if the member that had merged them was rolled back.

## What stays open

- A transaction that was under way can be kept in part, if its managers or one of its ranges lost their majority. An acknowledged one that no signer had applied is dropped. The log names each dropped intent.
- A recovery that loses nothing trusts rebooted disks unless a witness objects, as the operator did before.
- If a lossy range held leases' rows, keys can outlive their lease, and a lease without its renewal ends only after it is next renewed or asked for.
- Two lines within one era are refused only if their views, a halt or a comparison show it. Lines that have never met and are more than six views apart pass for one, and the lower one's copies are wiped or merged.
- Nodes that a recovery of disk format 10 gave up as a majority no longer give way by themselves. If they return, their range halts until they are stopped and the ring is recovered.

Eras did not make the protocol shorter. The estimate was 700 new lines against 1,500 deleted. The planner, the procedure and the nodes' side came to about 1,900, against 1,800 fewer elsewhere in the crate. That is because the procedure moved here from the command, and repeats, thin seats and followers were not in the estimate.
