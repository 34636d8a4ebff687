# Rival recoveries outbid each other on slow disks

**How it showed.** With syncs of 500 ms, one edit whose coordinator had died stayed undecided for up to 82 s in the simulator, and keys
were locked for 28 s on real processes. After a power cut, the members' rival view changes added to that.

**The cause.** Both kinds of proposer backed off for a time that left out the disks. Some rival always came back with a higher ballot before
the leading one had finished its second phase.

**The fix.** A recovery that is outbid leaves each new rival 2.4 s and two round trips, which is what two phases can take with syncs of 500 ms. It does not
estimate this, because its own disk says nothing about the managers'. Meanwhile it repeats its beaten ballot, which disturbs nobody and
brings the outcome once the record is closed. Its pauses have no random part any more, so thousands of recoveries share their packets. A member whose view change is
outbid is itself an acceptor, and waits for four of its own syncs, and for a random time that grows with its defeats.

**The tests.** `coordinator_crash/duels.rs`. The random runs have a new ordeal, `ordeals/orphans.rs`, which demands the ten seconds with syncs of up to 500 ms.

**On real processes**, 50 edits with syncs of 500 ms were readable after 4.4 s. After a power cut of all nodes it took 7.4 s with syncs of 250 ms. With 500 ms it took
12.9 s from the cut, of which the first 4.3 s passed before all the nodes ran again. That leaves little margin.

**The cost.** If the leading recovery's node dies too, the next one takes over after 2.4 s, where it took some tens of milliseconds on fast disks.
