# Copies that never stopped

## The problem

[On 400 machines](../decisions/whole-site-again.md), copies ran at 500 to 750 MB/s where churn needs 210, and moves for balance ended two to four times a second. The log did not say why each was made, which it now does.

The first guess was work. A node gave seats away above 1.13 shares of it, and one seat of articles is about 0.15. But on 72 machines, a quarter of the nodes lost capacity within two minutes, because their hosts withheld the processor. Capacity falls to a third after a minute of slowness and to 8% after 100 s, and it needed over twenty minutes to come back. A node needs about as long to give its seats away.
So each slow spell emptied much of a node, which was then filled again. That the 400 did the same is an inference.

Repairs were less behind than they seemed. With a death every 90 s, a ring that meets the aim of three minutes is two deaths behind, and 0.62 repairs end in a second.

## What changed

- A node that is well for 40 s takes what it still holds as its capacity.
- With clients, a move for crowding is paced by the square of the node's excess. Weak nodes share the pace of 1% of the ring, and no longer count as overfull by their own smaller share.
- Large seats move for work above 1.3 shares, unless the node is busy.
- A move for work must gain a quarter of the seat's own. An overloaded listing had moved a seat or two every second, after the noise of its measurement. In the stories of `hot_tail.rs`, 3 of 114 seconds now have a move.
- A repair no longer passes a light node over because its copies have overloaded it.

They were measured only together. A count of the ring's moves under way, from the descriptors, was rejected unbuilt: all nodes would see room at the same moment.

## Results

`torc-sim spread presplit --clients --rest 1800 --rounds 1` has 30 nodes with 55 seats each. Clients read, and each machine is slow once an hour. These are one seed, from when the spells fell on random nodes. They now go round in turn, since two in a row make a node sick.

| | before | now |
|---|--:|--:|
| copied in half an hour without a death, of all data | 0.40 | 0.01 |
| the worst twelfth then | 1.62 | 1.44 |
| copied for each byte lost, in ten deaths | 1.42 | 1.00 |
| a dead node is whole after | 318 s | 210 s |
| the worst twelfth meanwhile, and the busiest node's work | 2.03, 1.69 | 1.71, 1.30 |

The story on 18 nodes copied 0.70 of the data after 14 spells, and now 0.013.

**The aims of three minutes and of 1.5 are missed.** A ring of 30 has too few new machines for the first, and the pace leaves more crowding than the 1.57 of a ring without clients. The simulator's limit for copies is a donor's link, and the default is six times that, so real nodes move sooner than these.
A sick node is still emptied at once: when the same spells made nodes sick, 0.40 was copied with the new rules and 0.49 with the old.

## The price of a move

With the dice of [another fix](pedigrees-lost-in-quick-moves.md), puts in a random order came to rest with a worst twelfth of 1.59. One node had a cluster of seats with gaps on both sides, and no move gained 0.1. At 0.08 it was 1.37, for 0.63 of the data copied and not 0.52.
The story of a bulk load under churn stays close to its limit of 1.6. Three salts had 1.52, 1.59 and 1.61 before all this, and its own seed has 1.57 now.

## The presplit, which is not mended

On 400 machines it made 135,918 moves for 22,000 seats. **Nothing here has shown that.** 72 real machines made 4,311 for as many seats, within half a minute. The simulator made 5,914 for 5,500 on 100 nodes, and 25,991 for 22,000 on 400, where a few a second still trickled after 56 s and no tool had begun to load. It charged no processor time.

One cause of waiting was found. A node may judge its own crowding otherwise than the giver does, and was then offered the same seat for ever. It is now not asked again for 30 s.

In 0ab63533, a node put up with more once it had offered as many seats as it held, which bounds the moves whatever causes them. On 400 simulated nodes it had made 13,905 after 20 s, against 18,753, and was nearly done. But most seats have to move once if neighbours are to part, so it probably stopped too soon, and the twelfths were not measured. It was removed.
The thing to try is to count only the offers that are taken, and to begin at twice the seats.

## A loaded ring that stays uneven

`a_new_ring_evens_out_although_a_load_keeps_it_overloaded` now fails with its own seed, at a peak of 1.73 where 1.4 is allowed. Ten other salts have 1.12 to 1.15. Before these changes all eleven had 1.10 to 1.30, and a build in between had 1.40 in one of three.
Two nodes held 17 and 18 MB where the mean was 11, and each made only one new offer in the last 15 s. The pace of moves is not the cause, since the run was the same when bulk loads were exempt from it. It has not been traced further.
