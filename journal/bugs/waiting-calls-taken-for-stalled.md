# A quiet `Lock` or `Observe` was closed after 20 minutes

**How it was found.** It showed on real processes.

**How it showed.** Two `Lock` calls and an `Observe` waited over gRPC, each on a connection of its own. After 20 minutes all three connections were closed, and the waiters lost their places. Any other call on a connection hid the fault.

**The cause.** A node closes a connection that holds memory for a long time without finishing a call, unless that memory is marked as a stream's. The buffer of a stream's request had no such mark, and was freed only when the call asked for its next request, which these never do.

**The fix.** The buffer gets the mark once all of it has been decoded. `Lock` and `Campaign` are [no longer read as streams](large-campaigns.md), and mark their request themselves.

**The test** is `a_call_that_waits_is_not_taken_for_a_stalled_one` in `crates/etcd-api/src/outages.rs`.
