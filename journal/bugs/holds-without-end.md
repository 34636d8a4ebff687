# Holds that never ended, or undid a compaction

**Where it was found.** In commit `fd46961`.

**How it showed.** Eight ordinary holds and one of a revision in the far future stopped all collection of history, for good. A hold that came after a `Compact` made the
compacted revisions readable again. And among eight holds that the nodes had made for themselves, a backup's hold no longer outranked a `Compact`.

**The cause.** A hold ended five minutes after its revision, if that was later than the present. The ninth hold was merged into the eighth, which took over its end and dropped its
kind. Nothing compared a new hold with the compactions so far.

**The fix.** A hold of the future is refused. So is one of a compacted revision, and the node reads a key first, since it may not have heard of the compaction. A backup
therefore holds its revision before it begins, and chooses another if a compaction was quicker. Only holds of one kind are merged.

**The tests** are `a_hold_of_the_far_future_keeps_nothing_for_ever` in `testing/sim/tests/holds.rs`, `a_hold_outranks_only_a_compaction_that_comes_after_it` in
`crates/torc/tests/leases/compaction.rs`, and `a_backups_hold_outranks_a_compaction_in_a_crowd_of_other_holds` in `crates/protocol/src/wire/holds.rs`.

**The cost.** Each request for a hold is also a read. A follower whose hold has run out can no longer get past a compaction, and has a gap.

**Two holes were left.** Two nodes that came back together with a hold that had run out took the ring's time for a jump, prolonged the hold and spread it, so that a compacted
revision could be read again. Such a hold now keeps only the versions (`nodes_that_come_back_with_a_hold_that_has_run_out_do_not_undo_a_compaction`). And if the
node's read failed, a new hold was answered with 200 although it outranked nothing, which was always so while the segment of the key `health` was out of service. It is now answered
with 503, as the test in `compaction.rs` shows, and a backup names a key of its own range to be read.

**Two jumps still undid a compaction.** Nodes that came back could first jump to the time of another that had been away, at which the hold had not run out.
They then prolonged it by as much as the whole history window. Now no time that a jump adds outranks a compaction, and a backup's next renewal, three seconds later, makes up for that.
The test is `a_jump_among_nodes_that_were_away_does_not_undo_a_compaction`.

The holds that a jump adds then competed for room with the requested ones. Beside a following backup, which fills that room, requested holds were merged, and the oldest
outranked a compaction again. Each kind now has room for eight, so a packet may carry sixteen. The test is `a_jump_in_a_crowd_of_holds_does_not_undo_a_compaction`.

**That a jump outranks nothing made backups fail**, if the ring's time jumped by five minutes or so after a `Compact` had passed their revision. Sparing the holds that were renewed lately would not do. To a machine that was
frozen with its clock, its holds look just as fresh, and it would make a compacted revision readable again unasked. So a node remembers the holds that it has granted, by its monotonic clock, and takes one anew
when a client asks for it within five minutes. A backup does that every three seconds, and now repeats a refused call for ten. The tests are `a_hold_outranks_a_compaction_after_a_long_jump`
and `a_hold_that_has_run_out_is_not_taken_anew_by_the_node_that_granted_it`.

The cost is that a backup whose revision is really gone takes ten seconds to say so. Still open is that a client which renews seldom is refused between the jump and its next renewal (`a_hold_that_is_not_renewed_outranks_a_compaction_after_a_long_jump`), and a follower that must begin its watch again in those seconds has a gap.
