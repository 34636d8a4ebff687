# A gateway joined a second ring at one of its seeds

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6.

**How it showed.** The founder came back empty and began a second ring. A gateway without a folder had that address and four members of the real ring as seeds. At 27 of 36 starts it called an acknowledged key absent.

**The cause.** An empty node took its ring from the first seed that answered.

**The fix.** It now waits for all its seeds, or for 1.5 s after the first, and exits if they name two rings. A founder that still waits for others has no keys, so it yields to a ring that has begun. That also keeps newcomers from completing a second ring.

At first a gateway also forgot its ring and exited if a seed that had been silent named another later. A model testing that fix showed a gateway leaving the right ring in this way, and joining the wrong one at its next start. So a gateway that has joined now stays, as a member does.

Going by a majority of the seeds would keep such a gateway serving, but addresses pass on, and the majority can be the wrong side. A ring's id in the settings would protect only those who give it.

**What is left.** If every seed that answers is of the wrong ring, nothing tells an empty node so.

**The cost.** With a dead seed, a first start takes up to two seconds longer.

**The tests** are in `crates/torc/tests/network/two_rings.rs`, such as `an_empty_node_or_gateway_whose_seeds_disagree_joins_no_ring`.
