# A read that had followed a change of view asked its learner too seldom

**Who found it.** A model that ran the simulator's stories on other seeds.

**How it showed.** A group had a majority only once its new member had caught up. That took 1.3 s, but a waiting read was answered after 1.7 to 1.9 s.

**The cause.** A call for a majority keeps repeating every 250 ms while a learner declines. A read that was carried on in a later view lost the mark of such a call, so its pauses doubled to a second.

**The fix.** `Call::carry_on` keeps the mark. It costs a few more repeats during a catch-up.

**The test** is `a_learner_soon_gives_up_sources_that_vanish`. Its six seeds had failed in five reshuffles of five, and then failed in one of eight. In the 3% of seeds that are left, the one that was traced had a slow catch-up.
