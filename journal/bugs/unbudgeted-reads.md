# Reads escaped the budget of memory

**Where it was found.** In commit `fd46961`.

**How it showed.** Sixty ordinary scans of 120 MB at once took a node past 3 GiB. So did one read-only transaction of 105 kB that read
15 MB at 1,024 different revisions.

**The cause.** Each reading could hold 256 MiB, and nothing added the readings up, neither within a transaction nor within a node. The replies
to one round had no bound at all, although it may ask a thousand segments, and a replica built as many replies in one turn as it was asked for.

**The fix.** A transaction's readings now share the limit of 256 MiB. A node keeps account of what all its readers hold, and
[makes them wait or let go](../../docs/design/load.md#overload). Reserving memory beforehand was rejected, since any reply may have a value of
4 MiB, and reserving that much would allow only a few dozen reads at once. The two cases now peak at 666 and 650 MiB.

**The tests.** `testing/sim/tests/read_memory.rs` has `many_scans_at_once_keep_to_the_budget_and_the_oldest_finishes`,
`one_request_for_large_values_in_many_segments_does_not_hold_every_members_reply` and `a_replica_does_not_answer_a_crowd_of_readers_all_at_once`.
The planner has `what_is_read_at_different_timestamps_counts_against_one_limit`. A fifth of the random runs have a budget of a few kilobytes.

**The cost.** Large reads at one node now partly take turns, and some may be refused with `too many requests`. A read that reaches a replica in the same turn as
32 MiB of others goes to another member.
