# A lease ended late after its segment moved

**How it showed.** On 20 healthy nodes, a lease of 40 s ended 8 s late while other leases made its segment split and spread. At most one second is promised.

**The cause.** A node stopped counting in a range as soon as it lost a seat anywhere in it, and began anew in the part that it kept. New members begin anew too, and no
checkpoint is written in a lease's last minute. So once that had happened to all five, the lease had its whole time again.

**The fix.** A node that loses a seat goes on counting in its old range for three minutes. It reads through the ring like any client, so it needs no copy for that.

**The test.** `a_lease_ends_on_time_although_its_segment_is_split_and_spread` in `testing/sim/tests/lease_moves.rs`.

**The cost.** For three minutes after a move, more than five nodes scan those leases.

**If all five nodes stopped within the last minute, the lease was still late by as much.** Checkpoints now go on in the second half of that minute, and name the renewal and the scan that they have counted from and to.
A node takes over such a checkpoint only if it was already counting, without an outage, at that scan. So one that starts after an outage still gives the promised minute. No lease can end early, since each of the two
times that a node compares has been witnessed after the same renewal. The tests are `a_lease_ends_on_time_although_all_its_replicas_leave_the_ring` and
`a_checkpoint_shortens_the_grace_only_if_no_outage_can_have_followed_it`. The cost is up to two more batched writes for a lease that is not renewed, and two more fields in a checkpoint's row.

**That could cost a lease its grace.** A node took the first scan that succeeded for the end of an outage, but that scan may have chosen its revision before the ring stopped. A checkpoint from the last moment then looked
later than the outage, and the lease could end eight seconds after it. The node now goes by the second scan. The test is `a_scan_that_has_sat_out_an_outage_does_not_make_an_earlier_checkpoint_fresh`.

**Still open.** What was counted since the last checkpoint is lost if all five stop before the next. `a_lease_ends_on_time_although_all_its_replicas_leave_between_two_checkpoints` is expected to fail. A trial with a
checkpoint every two seconds mended it, but writes every lease that often, against its holder's renewals. To do so only after a change of seats would put that load on a group just while it is being repaired, so it was not kept. Five that stop at once are an outage, which does not count.

## Checkpoints follow changes of views

That last gap is closed. A node writes a checkpoint for each lease whose row is older than two changes of its range's views, so the first newcomers take over the count while some of the old members are left. Leases that have been renewed in between
are not written. The test now passes on twelve seeds. The cost is the load that was feared above: one batched write for up to 1,024 leases, during a repair. It was not measured.
