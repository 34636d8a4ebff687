# `torc verify` failed on a healthy ring after churn

**Who found it.** A model that stressed 5a8072a8. After 17 replacements among twelve nodes with a history of 10 s, the command exited with 1 after about 30 s, while status said that all was well. Its output was not kept.

**A wrong guess.** An idle replica may take ten seconds to resolve a revision, so the short history seemed to be the cause. But 21 runs on healthy rings with histories of 1, 3 and 10 s all passed.

**The cause.** The node that is asked uses its cached view of each segment. A call doubts its view when it first repeats, which for digests is after 2.5 s. But a digest's call ends as soon as every member has answered or is
suspected. So if the cached members had all gone, it ended at once, and nothing ever looked the view up. It takes a segment that the node has not used while its members were replaced.

With twelve real nodes at three sites and no clients, all but the first were replaced. The command, sent through the first node, then exited with 1 after 30 to 33 s on all three such rings, with histories of 10 s and of five minutes.
A second run failed for the same segments. It did not show with nine nodes, at one site, or through a gateway, and the first two forms of the test therefore passed without the fix.
The first sighting fits this, but nothing proves that it was the same.

**The fix.** A call for digests that ends without a majority looks its view up. Three more such rings then passed.

**It could also miss a difference.** For the same reason, a running member that was wrongly suspected was left out, and the command named it but exited with 0. With `--suspect-rate 0.05` that happened in 6 of 20 runs on five nodes, and it now does in none of 20.
A member is now left out only after four absences in a row, which costs under a second and three more digests in each segment of a dead node.

**The history does matter beside a member that lags.** The command waits 30 s for it. If the revision was collected meanwhile, the wait could end just after a new one had been chosen, which nobody had resolved yet. With a history of 5 s and one member cut off from
three others, a healthy member was left out too. The wait now begins anew for a new revision, at most twice, and once a revision has been collected the later ones are held. Only the cut-off member was then left out. Each of these was seen once.

**The tests** are `verify_finds_the_segments_whose_members_have_all_been_replaced` and `verify_leaves_out_no_member_for_a_wrong_suspicion`. The first depends on where the segments happen to lie, so it may miss the fault. The last case has none.
