# Three more tests that had been eased

A model compared the tests of `5a8072a8` with those of `ba9b2b15`. Three had become milder, [as eight had before](tests-that-were-eased.md). Today's ring passes none of them in its original form, so each of those is now an expected failure beside the milder one.

**The runs of bystanders** had stopped striking a spare once it had gained a seat. With the original victims, 3 of 400 seeds had a late lease, which were 299, 376 and 389. None of them was traced to its end.
The 40 seeds of the test passed, but at that rate one change of the protocol in four would fail it. `--former-spares` has the original victims, and `leases_end_on_time_although_the_faults_of_spares_go_on_once_they_are_seated` runs it until a seed fails.

**The simulated operator** restarted a node of an old era with living seeds if all its contacts and seeds were dead. That took the node's own word for whom it knew, and so would have excused one that forgets, or a ring that does.
Now the simulator must also have seen no packet pass between it and any node of the latest era. Such a node cannot be helped, as `a_newcomer_hears_of_the_next_era_although_all_that_it_knows_are_lost` shows.

**A crowd of watchers** had to cost the replicas fewer than 200 queries for 300 commits, and was then allowed 310. It takes 300, because a feed now asks for each commit at once. The original bound is in `a_feed_asks_about_several_commits_of_a_busy_range_at_once`.
A feed that serves other nodes could pause as before, but their watchers would then wait up to 30 ms again. That was not built.

Two stories were added for advice that had no test. A member that holds out alone, and a disk from a forgotten view, both rejoin with an empty folder and without a recovery.
