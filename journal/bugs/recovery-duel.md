# Rival recoveries outbid each other on slow disks

**Where it was found.** In commit `fd46961`.

**How it showed.** With syncs of 500 ms, one edit whose coordinator had died stayed undecided for up to 82 s in the simulator, and keys
were locked for 28 s on real processes. After a power cut, the members' rival view changes added to that.

**The cause.** Both kinds of proposer backed off for a time that left out the disks. Some rival always came back with a higher ballot before
the leading one had finished its second phase.

**The fix.** A recovery that is outbid waits for a majority of the answers, which come with the same syncs as its rival's promises. If its node is a manager, it then leaves
each new rival 400 ms for each attempt of its own, up to 2.4 s, and two round trips. Any other node leaves it 4.8 s, so that the managers take over first. Meanwhile it repeats its beaten ballot, which disturbs nobody and
brings the outcome once the record is closed. Its pauses have no random part any more, so thousands of recoveries share their packets. A member whose view change is
outbid is itself an acceptor, and waits for four of its own syncs, and for a random time that grows with its defeats.

**The tests.** `coordinator_crash/duels.rs`. The random runs have a new ordeal, `ordeals/orphans.rs`, which demands the ten seconds with syncs of up to 500 ms.

**On real processes**, 50 edits with syncs of 500 ms were readable after 4.4 s. After a power cut of all nodes it took 7.4 s with syncs of 250 ms. With 500 ms it took
12.9 s from the cut, of which the first 4.3 s passed before all the nodes ran again. That leaves little margin.

**After a power cut** that was not enough once [witnesses](revived-views.md) had to confirm the disks first: the story took 10 to 16 s. Every attempt at a view that came too
soon cost a sync and a new ballot, and the members outbid each other in turns. Now, early in a run, the first proposer repeats its ballot until the witnesses have answered,
which takes no sync, and the other members leave it to that one. A recovery keeps asking managers that are catching up every 250 ms, and the news that a record is
closed waits for no disk. The simulator had also hidden how slow its disks were, by answering several requests for a sync at one instant. The story now takes 6 s, and 7 to 8 s in a ring of nine.
In that ring it also showed that two nodes reminded each other of their milestones without pause, for as long as their answers waited for the disks. Each does so once now.
In return, a range that really lacks its witnesses says so only 8 s after the start.

**With 352 segments on seven real processes**, the same power cut came to take 23 to 27 s. The pings of a thousand downloads kept some timer of the maintenance task always due, and
pushed the calls of the roll calls out of its list. So nearly every reply took a pass over all the segments. A reply now leaves timers to a turn of their own, the list is longer, and it takes
12.8 s from the cut again, or 8.5 s from the last start. `coordinator_crash/many_segments.rs` counts the passes: about 400 for 920 catch-ups, and 8,000 with the shorter list.
That list was at first ordered by the calls' ids, so once those had wrapped, after four billion calls, it dropped the newest. `the_latest_calls_are_kept_when_their_ids_wrap` tests that.
No test shows the need for the timers' own turn, which takes a processor that falls behind.

**Recovering nodes that die in turn.** At first every node left every rival 2.4 s, so each death cost that much, and the replicas of a wide edit
could put its outcome off for 30 s. Only a minority of the managers can die, which is why they come first now.

**The cost.** If the leading recovery's node dies too, a manager takes over after 400 ms or more, where it took some tens of milliseconds on fast disks.
