# Splitting and spreading before a load

## The problem

An empty range is one segment on five nodes. Whatever is written before the ring has balanced must be copied again, and 1.5 TB on disks of 24 GiB leave no room for a peak of 1.25 shares.
Ordinary clients fared worse. On 396 nodes, 16 of 27 loads of a new prefix gave up, and [one node of 15](fifteen-full-nodes.md) came to hold 15.8 GB where the others had 5 to 7.

## A plan, as a hint

A tool sends borders and sizes to any node, which passes them to the members of each segment there. They keep them in memory, invitations carry them to newcomers, and the tool repeats them.
Stewards split at the borders, and each node gives empty seats to whichever of its contacts will hold least. Both are ordinary changes of view.

- **A central planner** was not built. It would need every node and the whole job, and each of 400 machines knows only its part.
- **Adding the bytes to a segment's load** was not built either. The first five nodes would have shed their real data, and repairs would have found no room.
- **Splitting everything first** would have five nodes pass on 22,000 seats. A node cuts its range into 32 parts and gives those away, so it takes about 5,500 moves.
- **Room** is counted before compression, and 19 GB exceed the four fifths of a disk that balance fills. So beyond that mark the nodes are made equally full, and the tool only warns.

| simulated, one seed | all borders made | ready | fullest node, of the mean |
|---|--:|--:|--:|
| 330 segments, 30 nodes, one tool or 30 | 12 s | 18 s | 1.010 |
| 4,400 segments, 400 nodes, 400 tools | 18 s | 52 s | 1.012 |
| the same, one tool | 16 s | **not in 60 s** | 1.012 |

Both large runs were at 1.04 after 26 s. Then single moves trickled on, since each node's sample of the others keeps changing. So a node now keeps its seats within 2% of the mean. One tool was then ready after 56 s, at 1.029, which it had reached after 24 s: the trickle is thinner, and has not ended.
The simulator charges no processor time here. The 50 segments of an abandoned plan on 12 nodes were one again six minutes after it lapsed.

## Clients that announce nothing

`testing/sim/tests/loaders.rs` scales sizes and speeds to a tenth. All figures are from one seed.

**The imbalance had two causes.** A load at full speed overloads every node, if only as a coordinator, and an overloaded node took no seats. So nothing moved, and the peak stayed at 2.27.
Once a load no longer counted as strain, it stayed at 1.50. The heavy node chose a move for the sake of work, could not pay for it, and never considered its bytes. With that mended too, it is 1.18.

A third fault was found by reading. A seat under 4% of a share never moved for its bytes, and at 19 GB a node even the largest has 2.8%.

**Starvation.** Nine clients have 128 batches in flight each, on 36 nodes that take 10 ms for a batch:

| | batches in 30 s |
|---|--:|
| before | 1,268 |
| with the fixes above, and a repeated write keeps its place in the queue | 3,499 |
| and the steward makes a plan from the keys in its queue | **1,061** |
| and a part gets no permits while it is being spread | 5,043 |
| and only overloaded members give permits for their group | 4,571 |

The plan alone made things worse. Each part's first newcomer was idle and gave permits freely, so the four old members got thirty nodes' worth. The last rule was meant for that too, gained nothing, and was dropped.
A first guess of one segment's size for each part failed as well: in a small ring, one batch then made a part too full to count as empty.

The slowest batch still takes 33 s in that ring, and over 40 s with sorted keys, since 1,152 are too many for it. With nodes twice as fast it takes 17 and 21 s. These runs made a plan after half a second of waiting, which is now three. The 17 s have thereby become 21.

## Restores and imports

A part of a job is one run of keys, so the check for an empty range and all flags work for it as for the whole. A resumed job reads back what is there, and needs no file of progress that could be lost or be wrong.
A piece is a named request like any batch, so [a late copy](../bugs/late-writes-of-a-restore.md) still does nothing. Sorted JSON lines are read in place, and others go through the RocksDB that sorts a follower's changes.

On 12 processes at three sites with links of 100 Mbit/s, single runs on a machine with a load average of about 200:

- 733 MB were restored in 70 s, of which 10 went to the spreading. That is **10.5 MB/s, where the aim is 20**. The links were a quarter used, and 48 pieces in flight were no faster than 16. The fullest node had 1.07 of the mean.
- The tool took 525 MB of memory for that, 272 MB to import 144 MB, and 399 MB to import 1,440 MB. Pages in flight are nearly all of it.
- Two parts of an import, and then of a restore, were killed while checking, spreading and loading, with two nodes each time. Both resumed to the exact keys.
- Beside the ring's share of peak, an import of 124 MB left **95.5% on time**, where the calm ring had 99.65% just before. The nodes, the clients and the tool shared four cores, and the cause was not looked for.
