# Two refusals that came with the leap of a year

A recovery that may lose writes makes [revisions leap by a year](leap-of-a-year.md). Two refusals came with that, which etcd does not have, and which break promises 37 and 43.
They were found by comparing the documents with their earlier state.

## The remaining time of a lease

**How it showed.** Just after a leap, `LeaseTimeToLive` was refused as unavailable for every lease in the ring.

**The cause.** The answer goes by the age of the lease's row, which says nothing across a leap. Only the nodes that count for the lease know how long it has left, and they write that down at their next scan.

**The fix.** The call waits for that scan, if its deadline allows. Leases of 30 minutes or more are scanned only every 15 or 60 seconds, so their scanners now look at the node's own clock every two seconds, and scan at once after a leap.
A countdown goes by the time that has passed between two scans, so an early scan does not shorten it. The tests are `the_remaining_time_is_told_just_after_a_leap`, `the_remaining_time_of_a_long_lease_is_told_just_after_a_leap`
and `a_scan_that_a_leap_brings_forward_leaves_the_lease_its_time`.

**The cost.** Such a call takes up to about two seconds, and reads the row four times in that span. Each scanner of long leases wakes every two seconds.

**What stays open.** A lease in its last four scans gets no checkpoint, so the call is refused until the lease is renewed or has ended. A checkpoint so late could make another node's attempt to end the lease fail, and the lease would then be late.
The answering node has no other source: the row's own figure would promise time that has passed. The test is `the_remaining_time_of_a_lease_near_its_end_is_told_just_after_a_leap`, which is expected to fail.
A call with a deadline of two seconds or less may be refused too.

## A watch of the far future

**How it showed.** A watch that begins more than half a year ahead is cancelled as compacted, where etcd would wait.

**Why it stays open.** A watcher that comes from nodes which have leapt, to a ring that has not, sends the very same request. If that one waited, it would miss every change for a year without a warning, which breaks promise 42.
A node cannot tell the two apart, and the cancellation is the lesser harm. A longer leap would only move the bound. Nor do the eras that the ring knows help: it need never have heard of the other side's recovery. Only a watch from beyond the year 4000, such as from the highest revision, now waits (`a_watch_waits_for_a_revision_that_no_recovery_can_have_reached`).
The tests are `a_watch_from_beyond_a_leap_that_the_ring_has_not_made_is_cancelled`, which passes, and `a_watch_waits_for_a_revision_that_is_a_year_ahead`, which is expected to fail.

## The remaining time near a lease's end

A checkpoint got in the way of an ending only because the closing compared the row's revision. The node now reads the row first, and goes by the new revision if that still stands for the same renewal.
So a lease gets its checkpoint after a leap however little time it has left, and `the_remaining_time_of_a_lease_near_its_end_is_told_just_after_a_leap` passes. That read was made before too, so it costs nothing. The call still takes up to two seconds.
