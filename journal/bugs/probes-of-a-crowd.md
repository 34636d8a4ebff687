# The probes of many spares kept a slow group overloaded

**Who found it.** The model that worked on [repair storms](repair-storms.md#a-crowd-of-spares), in the simulator.

**How it showed.** Three members that carried 57 calm spares never came back from a pause of 20 s.

**The cause.** Counting the members' messages by kind showed 470 to 750 probes a second, where they could answer about 330. There were two loops, and ending either alone did not help.

1. Rounds slowed down only while the members were heard. A member behind a long enough queue is silent, so the rounds stayed quick just when it mattered.
2. A late answer counts as a missed probe, and every node probes such a contact until it has answered six in a row. That was four more probes a second from each spare.

**The fix.** A node with 32 live contacts that still hears its neighbours slows its rounds for silent members too. A slow round then counts as fifteen, so that clients are refused about as soon as before. And no line is tested
while its peer answers from behind a queue.

**What failed.** Also leaving out the repeated probes of such a peer made one seed of four fail again.

**The test.** `a_crowd_of_spares_lets_a_very_slow_group_come_back` was expected to fail, and now passes, on three other seeds too.

**The cost.** A side of over 32 nodes that has been without any majority for six seconds may notice the end of that three seconds later.
