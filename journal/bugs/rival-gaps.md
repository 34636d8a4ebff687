# Four gaps in how two groups meet

All of these take [two groups for one range](rival-groups.md). The stories are in `holes/rival_groups.rs`.

**A line that had forgotten where it parted.** A view lists only its last eight forks. After more power cuts than that, a false line passed for the successor of the real one, whose members
deleted their data. The same forgetting could lift a halt. Now a member does not adopt a view that has lost track of its own, unless a majority of its own view has said that it has moved on.
Otherwise it treats that view as a rival, and only a ruling ends a halt. The tests are `a_line_that_has_forgotten_where_it_parted_is_noticed_too` and `no_number_of_power_cuts_ends_a_halt`.
`a_member_that_has_missed_many_power_cuts_gives_way_by_itself` and `segments_merge_after_many_power_cuts` show that a sound ring goes on, and `forks_tests.rs` tries every short history.

**A majority that lost power just after a write.** Members that had been given up were taken to have gone on only if they had resolved a timestamp beyond the recovery. An acknowledged write is
resolved only later, so they gave way and deleted it. Now a later intent or version counts too. The test is `a_majority_that_loses_power_right_after_its_first_write`.

**A member that knew better and still answered.** It refused to adopt a higher rival, and so went on serving until a majority's claims arrived, which might be never. Now it
refuses requests from the moment it sees such a view. The test is `a_member_that_has_seen_a_higher_rival_serves_no_more`.

**Two views of one epoch with common members.** A request named only a key and an epoch, so such a member answered for the wrong line, and a ruling did not settle the range. Now requests
and heartbeats name the line too. The test is `two_views_of_one_epoch_that_share_members`.

Also, a coordinator that was still announcing a commit when the groups met followed the higher view, and gave the other line its writes. Now it withholds them.
The test is `a_commit_that_is_still_being_announced_is_not_given_to_the_other_line`.

After two opposite rulings, members that had accepted the losing one held out, and the winners did not report it. Now they do, which also keeps a settled dispute in `torc status` for some seconds.
The test is `the_chosen_group_reports_members_that_hold_out_for_another_ruling`.

**The cost.** Requests and heartbeats grow by one byte, or by five once their segment has had a fork, and there is a new message. A node that returns after its segment has had eight forks, of which
merges bring in the neighbours' too, needs an answer from a majority of its former group. If those nodes are gone, it keeps its copy and calls for a person. If a majority of a former group returns
on old disks after so many forks, it cannot be told from a real group, and stops the range until an operator has chosen.

**What came of it.** Merges could still crowd out the fork at which two lines had parted. [Proof of descent](proof-of-descent.md) closed that, and replaced the word of the former group, with its costs.
