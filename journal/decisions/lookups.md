# Lookups on 10,000 nodes

## The problem

With cold caches, a lookup on 10,000 simulated nodes may take 8.1 hops on average and 15 at worst. [It took 8.4 and 23](balancing.md#in-the-simulator).
The 23 was only the end of the count: a lookup that took 24, or was then dropped, was not counted at all.

## The causes

They showed once every node's pointers were compared with the true order of the ring.

- **The ring was far from rest.** The trial waits until five seconds change few views. Thousands of nodes are slow to begin, so that passed at once,
  with 9,632 still spares. All of them took their places in the 28 s before the reads. By then only 68% had a pointer for 256 places,
  and its median was 3,569 places on. The trial stays as it is, and `--rounds 2` measures again later.
- **Only pointers and partners carried lookups.** A long pointer rests on thousands of short ones, and is the last to mend. Each node also has
  some fifty fresh cards from gossip, and did not use them.
- **Old cards haunted their former places.** A node that learned of a move soon dropped the new card as useless, and was then given the old one
  again by a neighbour, for up to a minute. On 1,000 nodes, 5 had a wrong successor 30 s after the last move, and each spoiled the pointers built on it.
- **A lookup that met an old card went round the whole ring**, and mostly came to the same card again. That was the long tail.

## The changes

- Any card of the last six seconds may carry a lookup. Older ones may not: their nodes may be dead, and nobody has asked.
- Only such a card makes a new neighbour, or is passed on as one. A neighbour whose card is older is probed.
- No pointer is built on a node that turns out to have moved.
- A lookup bears its last sender's card. A node that has moved then knows a better place than its own, and a sender that gets the lookup back learns of the move.

Choosing the nearest of the five arcs should save about one more hop. It was not needed, and a repeated lookup relies on taking another arc by chance.

## The numbers

`torc-sim lookups`, seed 0. The limits are log2(N)/2 + 1.5 and log2(N) + 2.

| nodes | allowed: mean, worst | before | after | after, second round | idle in the second round: packets and KB a second from a node |
|--:|---|---|---|---|---|
| 10 | 3.2, 5 | 1.0, 1 | 1.0, 1 | no lookups | 27, 9.0 |
| 100 | 4.8, 8 | 2.0, 4 | 1.4, 3 | 1.4, 3 | 18, 5.7 |
| 1,000 | 6.5, 11 | 3.9, 23 | 2.4, 5 | 2.5, 5 | 16, 5.3 |
| 10,000 | 8.1, 15 | 8.1, 23 | **3.7, 8** | 3.8, 8 | 18, 6.0 |

"Before" was run again for 1,000 and 10,000, on `edccf63`. At 10,000 the reads then needed 2,353 answers, and now 2,004. With a warm cache, one read in 2,000 needed a lookup
in the first round and none in the second. One lookup of the second round got no answer; why is not known.

Background traffic is flat from 100 nodes on. In the first round, soon after the moves, it is 17, 34 and 43 packets a second on 100, 1,000 and 10,000 nodes.
These rings have under five seats a node, and traffic grows with the seats.

## Wrong guesses

- *The simulator has something quadratic in it.* The profile is flat at 1,000 and at 10,000 nodes: no function has over a tenth. A round is 30 million packets at
  about 30 µs each. Sorting all contacts at every probe was the largest part, and is gone. The first round takes about a quarter of an hour of CPU.
- *Pointers heal by themselves once nothing moves.* Not while old cards went round. Now, 25 s after the last move on 1,000 nodes, no successor is wrong, and at least four in five of the longest pointers are exact.
