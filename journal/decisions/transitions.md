# Reporting what a node decides

The core had counters but no log, so nobody could tell afterwards why a member had been evicted or a commit recovered.

Calling `tracing` from the core would have been the shortest way. But the core does no I/O, and the simulator should show
the same reports under its own clock. So each decision is an output, a `Transition`, and the driver chooses its level and rate.

An eviction is reported by two nodes. Only the steward knows whether the member was suspected, silent, restarting or lost,
while it is the newcomer that proposes the view. Adding the reason to the invitation would have changed a packet for the sake
of a log line. The price is that a steward which has dropped its offer before the view arrives reports no eviction. The
newcomer's line then says only that it was a repair.

At the same time the rules for the next view and for its quorum became pure functions with table tests. To check the tables,
41 conditions and assignments in those rules were undone one at a time, and a test failed for each.
