# A backlog of renewals ended its stream

**How it was found.** It showed on real processes. It came with [the fix for a stuck renewal](renewals-behind-a-stuck-one.md).

**How it showed.** On a healthy ring, a `LeaseKeepAlive` stream that was sent 200 renewals for each of five leases at once ended after five seconds with `Unavailable`.

**The cause.** A renewal that has been overtaken no longer counts against the 256 that may be under way. Renewals of one lease conflict, and so are slow, and
then 256 more began every half second, until one ran out of time.

**The fix.** A stream has one renewal of each lease under way at a time. Its answer serves all the requests for that lease that had arrived when it began, and no later one, so no lease ends early.

**The tests** are `a_backlog_of_renewals_of_one_lease_does_not_pile_up_in_the_ring` in `crates/etcd-api/src/outages.rs`, and the one in `crates/etcd-api/src/keep_alive/rounds.rs`.

**The cost.** A renewal waits for an earlier one of the same lease on its stream.
