# `torc verify` failed on a healthy ring after churn

**Who found it.** A model that stressed 5a8072a8. After 17 replacements among twelve nodes with a history of 10 s, the command exited with 1 after about 30 s, while status said that all was well. Its output was not kept.

**A wrong guess.** An idle replica may take ten seconds to resolve a revision, so the short history seemed to be the cause. But 21 runs on healthy rings with histories of 1, 3 and 10 s all passed.

**The cause.** The node that is asked uses its cached view of each segment. A call doubts its view when it first repeats, which for digests is after 2.5 s. But a digest's call ends as soon as every member has answered or is
suspected. So if the cached members had all gone, it ended at once, and nothing ever looked the view up. It takes a segment that the node has not used while its members were replaced.

With twelve real nodes and no clients, all but the first were replaced, by turns killed and retired. Two runs through the first node then exited with 1 after 32 and 30 s, both for the same three of 25 segments. With nine nodes, or through a gateway, it did not show.
The first sighting fits this, but nothing proves that it was the same.

**The fix.** A call for digests that ends without a majority looks its view up.

**It could also miss a difference.** For the same reason, a running member that was wrongly suspected was left out, and the command named it but exited with 0. With `--suspect-rate 0.05` that happened in 6 of 20 runs on five nodes.
A member is now left out only after four absences in a row, which costs under a second and three more digests in each segment of a dead node.

**The history does matter beside a member that lags.** The command waits 30 s for it. If the revision was collected meanwhile, the wait could end just after a new one had been chosen, which nobody had resolved yet. With a history of 5 s and one member cut off from
three others, a healthy member was left out too. The wait now begins anew for a new revision, at most twice, and once a revision has been collected the later ones are held.

**The tests** are `verify_finds_the_segments_whose_members_have_all_been_replaced` and `verify_leaves_out_no_member_for_a_wrong_suspicion`. The last case has none.
