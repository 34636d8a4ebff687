# Running nodes exited when another ring appeared at a dead seed's address

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6.

**How it showed.** The dead founder came back with an empty disk and `--found`. Within a minute four of six running nodes had exited, and no key could be read.

**The cause.** A node stopped at a foreign seed's answer, unless some seed of its own ring had answered in that run. With churn, no seed is left to do so.

**The fix.** A node with data never stops for this. It logs the seed, and `torc status` names it. Stopping only until the node has met a fellow member would not do, since after a power cut the foreign seed may be the first to run.

**The cost.** Somebody who starts an old folder with another ring's `--join` gets a warning, and a node of the old ring, in place of an exit.

**The test** is `a_node_refuses_the_ring_of_its_seed_and_both_rings_stay_as_they_were`. It and the audit had demanded the exit. They now demand that the node names the other ring, stays out of it and rejoins its own.
