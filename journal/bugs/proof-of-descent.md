# Proof of descent

**How it showed.** Of [two groups for one range](rival-groups.md), the lower could still give way and delete acknowledged writes. That happened if the other had begun on machines that were restored with their
memory, or if merges had crowded out the mark of the parting. And [a very old disk](very-old-disk.md) of a sound ring was taken for a rival if its former group was gone.

**The cause.** A member gave way unless it had proof that a view was of another line. That proof was a short list of the choices that looked doubtful when they were made. But a false choice need not look
doubtful, and a short list forgets.

**The fix.** The burden of proof is reversed. A member gives way only to a view that is [shown to descend from its own](../../docs/design/membership.md), by the digests of its ancestors. A view names six, and its
members keep the rest on disk. Whatever is forgotten or lost can now only make a node keep its copy. Roll calls are no longer forks, and the word of the former group is no longer needed.

**What was rejected.** A list in the view alone is either too short for a node that has been away for days, or too long for every packet. The word of the former group fails when that group is gone, and
says only that a view has ended, not which line followed it.

**Four suspicions were followed up with it.** The stories are in `holes/rival_groups.rs`.

- A member of both lines stored the other line's commits, because `Apply` took effect in every view. Writes that a replica has not locked are now taken only in the view that is named
  (`a_commit_does_not_reach_a_common_member_of_the_other_line`).
- A restart made a member forget that it had seen a higher rival. That is now on disk (`a_member_that_has_seen_a_higher_rival_serves_no_more_after_restarts`),
  and a group that counts past the rival's epoch halts (`a_group_that_counts_past_its_rival_serves_no_more`).
- A group that had lost part of its range by a ruling waited for ever for a view of the rest. A ruling now lets it choose one (`a_group_that_has_lost_some_of_its_keys_can_be_chosen_for_the_rest`).
- A majority that was given up skips the recovery in its own Paxos instance. The recovery may have overwritten a view that this majority had chosen, so it can choose a second one. That used to leave no fork.
  Now the two have different digests, and whoever has adopted the first keeps its copy.

**A majority that wakes in a view that has ended.** Machines that are restored with their memory need not restart at all. They serve in their old view, from which the real one truly descends, so they gave way
(`a_majority_that_wakes_in_a_view_that_has_ended`). Now a voter puts off a view that it did not accept while it still hears a majority in its own, and then proposes one. That is plain Paxos, so it cannot harm a sound
group, and in this one it makes the second line visible. At first an acceptor of that proposal took the heartbeats of the new view for the end of its majority, and gave way just before the view arrived.

Members that meet the real line while they hear no such majority are caught by [comparing their copies](forgotten-promises.md).

**Two faults of old rings were found later.** A full pedigree dropped its lowest epochs, so a quiet segment that merged with a busy one lost even its latest views, and a node that had missed a few called for a person.
It now drops what it has had for longest (`a_merge_with_a_busy_neighbour_keeps_the_recent_views_of_a_quiet_segment`). And a member asked four others at every tick for each pedigree that it lacked, which for 700 segments
is 150 MB a tick until the answers get through. It now repeats the question for eight segments a tick (`a_member_asks_again_for_only_a_few_pedigrees_at_a_time`).

**The model.** `descent` tries every schedule of four views, with a disk that is rolled back, or with an operator who gives up a majority and later rules. No member gives up a write for another line without a ruling, and one
line raises no alarm. It refutes eight weakened rules, among them both earlier designs. It leaves out splits, merges, opposite rulings and runs that wake. The last have a model of their own.

**The tests.** `two_lines_without_a_fork_are_noticed_too`, `a_very_old_disk_whose_fellows_are_gone_is_no_rival` and `lines_that_have_forgotten_up_to_the_same_fork_are_told_apart` failed before.
`a_node_that_returns_after_all_its_fellows_have_gone_gives_way_by_itself` shows that an ordinary absence needs no person, and
`lines_that_have_been_split_and_merged_again_meanwhile` that the pedigree tells lines apart where their views cannot.

**The cost.** A view grows by about 45 bytes, and no longer by a fork for each power cut. Every request and heartbeat names its view in five bytes, where one sufficed before the first fork. Each change of view
rewrites the pedigree, which takes about 13 bytes for each of up to 4,096 ancestors, and so at most 37 MB on a node with 700 segments, and a new member fetches it. A member that has missed more than six views needs one more round trip, and one that has missed
more than 4,096 needs a person. A bystander that is in another view than the coordinator's gets a commit's versions only through anti-entropy. A voter that hears of a view before it is asked to accept it waits for
the others' heartbeats, which takes up to eight probe intervals if they are lost.
