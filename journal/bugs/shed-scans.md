# No lease ended while a ring shed part of its load

**Who found it.** A model testing overloads at 363cd6d6.

**How it showed.** Five nodes on one core refused a fifth to a half of their calls. A lease of 20 s that nobody renewed was still there 92 s after it was due.

**The cause.** The scans queued for admission like clients' requests. Each refusal counted as an outage, and gave every lease its whole time again.

**The fix.** What a node does to end leases is `Upkeep`, which needs no room in a window. The scanners bound that work themselves. A renewal that is shed [is reported](renewed-leases-ended.md), so the scans need not
share its fate to notice.

**The test** is `leases_end_on_time_while_their_replicas_shed_the_requests_of_clients`.

**The cost.** A crowd of endings now goes ahead of clients in an overload, with at most 76 at once for each range that a node counts in.
