# A lease ended late after its segment moved

**How it showed.** On 20 healthy nodes, a lease of 40 s ended 8 s late while other leases made its segment split and spread. At most one second is promised.

**The cause.** A node stopped counting in a range as soon as it lost a seat anywhere in it, and began anew in the part that it kept. New members begin anew too, and no
checkpoint is written in a lease's last minute. So once that had happened to all five, the lease had its whole time again.

**The fix.** A node that loses a seat goes on counting in its old range for three minutes. It reads through the ring like any client, so it needs no copy for that.

**The test.** `a_lease_ends_on_time_although_its_segment_is_split_and_spread` in `testing/sim/tests/lease_moves.rs`.

**The cost.** For three minutes after a move, more than five nodes scan those leases.

**Still open.** If all the nodes that count for a lease stop within its last minute, what they have counted is lost, and the lease is late by as much. A checkpoint in that
minute would mend this, but a node that starts after an outage would then give the holder less than the promised minute, and ending early is worse than ending late.
`a_lease_ends_on_time_although_all_its_replicas_leave_the_ring` is expected to fail.
