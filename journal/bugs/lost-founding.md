# A seed in which every recovery was refused

**Who found it.** A soak of the simulator at 363cd6d6, with seed 881001983. The range never got its replicas back, and 103 recoveries were refused.

**The cause.** All three nodes lost power 31 ms after the founding, and one of them had not yet synced its view or the ring's id. The other two, among them the founder, were
destroyed before it started again. So no living node knew of a ring. They waited for a founder, and `torc recover` rightly said that there was no ring.

**What is left.** A person would start one node with `--found`. The simulator's operator did not in this state, so such a seed can still fail. Nothing was changed.
