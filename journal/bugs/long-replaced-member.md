# A long-replaced member took a range back to its day, without any flag

A model testing recoveries at 363cd6d6 found this. All five members were lost, and a machine that had been replaced long before was started. The command spoke as it does of a lost second, and all 100 live keys went.

**The cause.** Only a thin base could make a loss count as older data, and the command never printed how far the copies reached.

**The fix.** The command always prints the revision up to which writes are kept, and its age. It asks for `--give-up-older-data` if each copy's node was stopped, paused or alone for longer than the history
while the ring's time ran, or if some signer has cached a later view without it. A node notes such an absence on disk, so a second restart does not hide it.

**Rejected.** The age of the resolved timestamp, or of the last vote, also grows while the operator thinks. Nearly every real recovery would then need the flag, and it would mean nothing.

**What is left.** A member that was cut off together with other nodes, and ran on, passes for recent if every other node has restarted since. Only the printed age shows that. If only spares are left, and they have all restarted at once, the ring's time falls back to the former member's, and not even the age does.
To log the time on every node would show the second case, but an idle node would then keep writing. That was not tried. In the other direction, a survivor
that restarts in an idle ring may seem to have been away, since it logs the time only when it serves.

**The tests** are `a_member_that_was_replaced_long_ago_does_not_pass_for_a_recent_one` and `copies_that_their_group_may_have_left_behind_do_not_pass_for_recent`.

## When all other nodes had restarted

The two cases above came from asking the old member whether it had been away, which it cannot always know. The others can. Every node, spares too, now keeps on disk when it last heard each of up to 512 peers.
A copy counts as older data if enough silent nodes for a majority were still heard, by any signer, longer than the history after that copy last heard a majority of its view. This does not grow while the operator thinks,
since the dead are heard no more. A copy on a full disk hears its group but stores nothing, so its time counts only up to when it last had room.

The same row ends the false alarm for a survivor that restarts in an idle ring.

**Wrong guesses.** A signer that had missed the last plan seemed a year old, because of that plan's leap. Time now counts only from the last plan. To shift the records whenever the ring's time jumps would spare a flag
after such a jump, but a machine that was suspended sees just the same.

**The cost.** An idle node writes and syncs a row of 18 bytes a peer every quarter of the history. The flag is also asked for if three unrelated nodes die long after the disaster. If no signer ever heard the later group, nothing
can show it, and only the printed revision tells.

**The tests** are `nor_does_one_that_was_cut_off_together_with_a_spare`, `nor_does_one_that_meets_only_spares_which_have_all_restarted_at_once` and `a_copy_is_old_if_a_majority_of_silent_nodes_ran_on_long_after_it_last_heard_its_own`.
