# Gaps in the witnesses

Hostile stories and fresh seeds found these in the first version of the [witnesses](revived-views.md). The tests are in `holes/witness_gaps.rs` and
`holes/witness_progress.rs`, and each failed before its fix.

**Lost milestones revived a view on a whole network.** One member's last milestones were lost before its disk was rolled back. With two honest absentees that
made three vouched members, and they answered without an acknowledged key, although the real members were among their witnesses. A witness was asked only for the
milestone. Now a rebooted member also asks for any later view in which the witness has a seat, and that answer leaves ahead of the confirmation. It costs one more
small message to each witness and contact after a reboot. The tests are `a_disk_whose_milestones_were_lost_on_a_whole_network` and `a_disk_whose_milestones_were_lost_and_whose_lookups_are_lost_too`.

If no real member was asked or in reach, the view still came back. That took [another fix](unheard-acceptances.md).

**Folders that were left behind vouched for each other.** A node with a good boot token waited for half of its witnesses. In a ring of nine the other four members are that half, so
five old folders served if the spares took a third of a second to object. It now also waits for most of the witnesses outside each of its views, and for a second at most, as before. So
a restart takes that second while half of a small ring's spares are down. The test is `folders_that_were_left_behind_do_not_vouch_for_each_other`.

**Consent to outdated disks settled an objection.** `torc recover` refused if it saw the objection, but the node counted such a disk as vouched for. An objection that came
after the command had looked thus helped to choose the view. Now only `--overrule-witnesses` does that. The test is `consent_to_outdated_disks_does_not_settle_an_objection`.

**Spares that left during a rolling restart were awaited for ever.** A member that was down missed their resignations, and drops no witness while half of them are silent. So
after any later power cut the ring needed an operator, with all its nodes back. Now the nodes that hear a resignation write it down, and such a member asks its other witnesses every four
seconds. That takes two new messages, and a row with the last 512 nodes that have left. The test is `long_after_spares_left_during_a_rolling_restart`.

**A leave that was cut short still counted.** A node that was started again after its resignation cleared that only at its own witnesses. Its other contacts went on passing it on, so members dropped such
a witness whenever it was silent, even [their last one](last-witness.md). A resignation now names its run, and any packet from another run ends it. The test is `spares_whose_leaves_were_cut_short_are_still_awaited`.

**Two witnesses asked each other without pause.** Each took the other's question for a sign that it had just started, and asked again, for as long as the answers waited for a disk. Duplicated packets made
that grow without bound: one seed in 400 took over 40 GB. Each is now reminded once. The test is `witnesses_whose_answers_are_late_do_not_keep_asking_each_other`.

**An overruled objection chose an epoch that had been used.** This sixth gap showed on real processes. A spare still had the later disks' view of that epoch in its cache, and answered no read
any more. Such a recovery now takes its epoch from the clock, like one that gives up a majority. The test is `a_plain_recovery_refuses_when_a_witness_objects` in `faults/witnesses.rs`.
