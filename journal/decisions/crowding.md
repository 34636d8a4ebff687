# Placing seats by crowding

## The problem

On 399 real machines, a tenth of the nodes held 55% of the articles after a bulk load. Their disks were at their limit while the median node idled, and
49% of the operations were on time. A *peak* here is the fullest node's bytes in one twelfth of the keys, over the mean node's. The articles are one such twelfth.

A model that reviewed 5a8072a8 found one cause. A split leaves both halves on the same five nodes, and nothing looked at where a seat lies. A presplit gave each node a few
long runs, and passed them on only until the bytes were even. In the simulator that gave a peak of 12.5 on 400 nodes, where the fleet had 12.8. Puts in a random order gave 4.8 on 45 nodes. Moves for work mend only what is busy,
and need an hour at full size. Churn does not mend it, since survivors keep their runs: after 60 deaths among 60 nodes the worst twelfth still had 7.3.

[The design](../../docs/design/load.md#crowding) states the rules that replaced this. They also replaced the separate spreading before a load, moves for the sake of bytes alone, the choice of a nearly empty node for a repair, and a newcomer's refusal of balance.

## The first trial

The reviewer built a trial, in which crowding was a sum over windows that halve, each weighing √2 times the last. It had 1.31 for the articles on 400 simulated nodes and on 45 real machines, and 1.53 for the worst twelfth.
After 60 deaths among 60 nodes it had 1.53 and 1.76, with 1.09 bytes copied for each byte lost. It was never on trunk. Its descriptors carried the keys of all their seats, and five stories failed. What became of each:

| the trial | now |
|---|---|
| A presplit ignored small disks. | Shares are capped by room, and the nodes with room share the rest. Above its cap, a node gives empty seats away whatever their crowding. |
| A weak node kept too much. | The share divides a node's whole crowding, and a node above 1.25 shares pays no price for a move. |
| A lone successor paused between its single copies. | A node takes the next copy while four seconds' worth is left, counting what is left and not what was offered. |
| A newcomer in a small ring stayed under half full. | Only under churn must a giver be more crowded than the usual node. In a calm ring the gain alone decides. |
| Some lookups went unanswered. | The seat that gives a node its position moves only from an overfull node. That was a guess, and the story has passed since. |

These changes were made together, so none has a figure of its own.

## The shape of the weight

A small model of seats and links chose the constants, since the simulator is too slow for days. It had 200 nodes with 55 seats of 280 to 400 MB, 10% churn an hour, and links of 14 MB/s. Each row is one seed, and the mean of hours 10 to 20.
The distance *d* is in units of the spacing of one node's seats. A node gave a seat away above the stated crowding.

| weight | gives above | a twelfth | the worst twelfth | copied for a byte lost |
|---|--:|--:|--:|--:|
| (d + 1/8)^-0.5, like the trial's windows | 1.15 | 1.56 | 1.79 | 1.01 |
| 1 / (d + 2) | 1.15 | 1.58 | 1.76 | 1.00 |
| 1 / (d + 1) | 1.15 | 1.49 | 1.64 | 1.00 |
| 1 / (d + 0.5) | 1.15 | 1.47 | 1.59 | 1.04 |
| 1 / (d + 0.5) | 1.10 | 1.42 | 1.54 | 1.09 |
| 1 / (d + 0.25) | 1.10 | 1.37 | 1.45 | 1.24 |
| (d + 3)^-2 | 1.15 | 1.49 | 1.62 | 1.01 |
| (d + 1)^-1.5 | 1.15 | 1.42 | 1.52 | 1.02 |
| (d + 1)^-1.5 | 1.12 | 1.40 | 1.49 | 1.05 |
| **the same, and a tenth at any distance** | 1.12 | 1.41 | 1.50 | 1.05 |
| the same, and a fifth at any distance | 1.12 | 1.43 | 1.55 | 1.05 |

The trial's weight was too flat: two seats too many in a twelfth raised crowding by only a tenth. The constant part gains nothing here. It is kept for a presplit, whose first parts are larger than a share, and would otherwise hardly count at distant keys.

**The limit.** A node has 4.6 seats in a twelfth. With equal segments, six are a peak of 1.31 and seven are 1.53. So a worst twelfth below 1.5 means that among 4,800 pairs of node and twelfth none has seven, while new machines are still empty. Smaller segments would lower it, and cost more views and heartbeats.

## How long a repair waits

A new machine's link needs over twenty minutes for a share. So a repair within three minutes needs about fourteen takers, and they copy each byte only once if they are all still light. That many light nodes are nothing among 400, but a quarter of a ring of 60, whose other nodes then hold more.

The trial waited up to five minutes for an uncrowded node. Now the tolerance grows with the wait, which needs no knowledge of the links' speed. In the model, with the minute's wait for a reboot:

| the tolerance reaches a whole share after | copied | a seat is back: median, 98% |
|---|--:|--:|
| 60 s, in proportion, with the weight 1 / (d + 0.5) | 1.09 | 144 s, 184 s |
| 30 s, the same | 1.11 | 126 s, 156 s |
| 60 s, the same, and one copy at a time | 1.15 | 130 s, 172 s |
| 60 s, in proportion, with the final weight | 1.05 | 142 s, 180 s |
| **50 s, by the square, with the final weight** | 1.06 | 142 s, 174 s |

The square keeps a small ring's repair on its one newcomer for longer.

**A wrong guess** was that a fixed threshold could replace the count of a dead node's bytes. Shares are means over the live nodes, so after a death in a ring of ten all survivors seemed crowded, and
`a_newcomer_takes_the_seats_of_a_dead_node_so_that_its_data_moves_once` copied 1.52 times the lost bytes. The threshold is now relative to the nodes that are not light, which covers light newcomers too, and moves that began just before a death are dropped.
Together these took 30 simulated nodes under churn from 1.63 and 1.27 copied to 1.54 and 1.19, with a lower price for a move as well.

## Small rings and small seats

The constants came from nodes with 55 large seats. The stories have small rings, and found more faults.

- **The price.** At 0.2, puts in a random order on 18 nodes ended with a worst twelfth of 1.51, so it became 0.15. That gave 1.50, 1.51 and 1.39 in three salts, for 0.42 of the data copied. A large seat now pays 0.1, which gives 1.33 to 1.43 in six salts, for 0.50 to 0.54. At 0.15, `one_small_node_that_is_a_whole_site_refuses_no_write_and_gives_seats_away` still moved seats a minute after its last write. A slight seat rests for 30 s after each change of view, so fine moves trickle on.
  A price of 0.3 for small seats failed one salt of six, and so did 0.45. Now a seat under 32 MiB pays 0.3 more unless its taker is light, and one that is also under 4% of a share pays 1.0 more. That passed six of six, twice.
- **That surcharge broke the story of the newcomer**, in six salts of six, with 1.4 to 2.0 times the lost bytes. Nodes now rested at exactly 1.25 shares, and a death pushed them over. It took three steps to mend. With the surcharge under churn and in repairs too, two of six passed. With light meaning 0.8 and a leeway of 0.05, three did.
  The last fault was that the giver left itself out of the usual node. Now eight of nine pass, at 1.01 to 1.20, and the ninth copied 1.29. **The rules that this replaced passed 18 of 18**, so a ring of ten is somewhat worse off.
- **The last of the first five members could fall behind for good** under a load, since it was the only source of its moves, and copies yield to clients. `a_new_ring_evens_out_although_a_load_keeps_it_overloaded` then had a peak of 2.1, and the old rules had 1.8 in one of two salts. An overloaded giver now names another source, as a weak one did. Six salts then had 1.10 to 1.14.
- **A ring that doubles in seconds could not use the wait.** In `a_tail_that_keeps_splitting_is_filled`, the light nodes declined every offer, probably since the steward's limits came from stale shares, and the tail stayed thin in four salts of eight. The wait is now at most twice the time to copy a node's data, and at least 4 s.
- **The thin member has a head start** of 0.1 as its seat's filler. In a nearly empty ring, its few recent writes would otherwise send the copy to any spare.

## What nodes tell each other

The keys of 55 seats are over a kilobyte, and gossip carries dozens of descriptors a tick. A compact coordinate for each seat was considered, but nodes would have to agree on a ruler, which needs the keys anyway.
So a descriptor has only a version of four bytes, and others fetch the list when that changes. One list is about a quarter of what the node's heartbeats say of the same borders in one tick, however long the keys are.

Fetching from every contact would never end in a large ring, whose contacts keep changing. Partners alone would be a bad sample, since a node with one long run would see only that run, and take it for the whole key space.

## Results

`torc-sim spread presplit` gives each node 55 seats of unequal size. Copies get 16 MB/s, and run six times as fast, with the times scaled back. Each row is one seed, of builds from before the changes for small rings, in which a move cost 0.2. The rows under churn are means over ten deaths, one every three minutes, which is 33% an hour on 60 nodes.

| | articles | worst twelfth | work | copied for a byte lost | a node is back |
|---|--:|--:|--:|--:|--:|
| before, 30 nodes, loaded | 3.22 | 4.36 | 2.21 | | |
| before, 60 nodes, after 60 deaths (the reviewer's run) | 3.09 | 7.28 | 2.14 | 1.02 | 430 s |
| 60 nodes, loaded | 1.20 | 1.42 | 1.11 | | |
| deaths 1 to 10 | 1.32 | 1.51 | 1.21 | 1.16 | 180 s |
| 11 to 20 | 1.33 | 1.52 | 1.25 | 1.07 | 192 s |
| 21 to 30 | 1.33 | 1.51 | 1.26 | 1.04 | 186 s |
| 31 to 40 | 1.33 | 1.54 | 1.26 | 1.04 | 186 s |
| 30 nodes, 8 deaths | 1.44 | 1.54 | 1.30 | 1.19 | 246 s |

The aims were 1.5, 1.4 for the work, and 1.15 copied. **The worst twelfth misses its aim narrowly under churn**, and a ring of 30 copies too much.

## What remains

- The final rules have not been run on 400 nodes, or after sorted puts with 55 seats a node. Nor has the table above been measured again with them.
- The change added about 690 lines to the protocol, net of what it replaced.
- No machine takes more than a full share unless others lack room or speed. A node learns that it is weak from strain, but nothing tells it that it is stronger than the rest, and work comes with the bytes.
- `torc-sim spread` makes no reads. Its work is computed from the placement, so it does not show how moves for work and for crowding interact. The stories of hot ranges and tails do, on 25 nodes.
- A giver that is not overloaded is the only source of its moves. After fast puts, one node of 24 needed a quarter of an hour of the fleet's time to pass on its surplus.
- A leave does not wait for a new machine, so its seats go to the least crowded nodes that have time.

## Stories elsewhere that other dice have failed

Crowding changes every story's dice. These failed in some of its builds.

- `the_nodes_finish_it_after_a_power_cut_at_any_step` found a fault in recoveries, which also shows without crowding under `TORC_SIM_SALT=1`. The power fails before the arbiter's seal is on its disk, and other nodes sign. Only the arbiter stored the operator's consent, so nobody resumed the recovery, and those nodes stayed paused.
- `a_put_that_was_tried_again_is_kept_whole_by_its_first_intents` found that [a commit's notes could be dropped too early](../bugs/overwrite-that-locked-twice.md#survivors-that-fell-silent-during-the-first-attempt), which is fixed.
- `it_does_not_pay_for_what_its_source_has_sent_to_a_thin_member` found that [a thin member's pulls could delay a needed catch-up](../bugs/catch-ups-behind-urgent-pulls.md#a-thin-members-first-pull-counted-as-an-outage), which is fixed.
- `a_disk_from_an_abandoned_merge_brings_no_votes_back_after_the_next` once waited in vain for its merge. That was not traced, and later builds pass.
