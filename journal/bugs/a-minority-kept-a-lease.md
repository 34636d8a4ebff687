# Reports that only a minority heard kept a lease for ever

**Who found it.** A model testing [the reports of waiting renewals](renewed-leases-ended.md), which brought the bug.

**How it showed.** A lock's holder renewed at a gateway that reached two of the lease's five replicas. No renewal succeeded, and the lock was never freed.

**The cause.** A replica notes a report as it arrives, and a scan counts it if any replica that it asks has it. The gateway reached enough nodes not to take itself for cut off.

**The fix.** A node stops reporting a lease once no majority of its replicas has answered for ten seconds. From the third second it also sends them a question, which leaves no trace and may take ten seconds. An answer to that
counts too, so a node that is only slow goes on reporting, and one whose links are back begins again.

| option, none of them built | why not |
|---|---|
| Always ask before reporting. | A starved node's first report would come a round trip later, and a lease could end early. |
| Count only what a majority has heard. | A scan would need all five answers to tell, and one restart could undo a confirmed report. |

**The tests** are `a_holder_that_reaches_only_a_minority_loses_its_lease` and `a_node_reports_again_once_it_reaches_a_majority`.

**The cost.** Such a lease still ends late, by ten seconds and the time between two renewals.

## It still ended twelve seconds late

The second option above was built after all. A scan whose majority disagrees about a report asks the remaining members, and waits a round trip for them. The report then counts from when a majority last heard it. A silent member
counts as having heard it, and so does one whose seat or run is younger than the report, so a restart undoes nothing. This takes no guarantee away: a report that only a minority had heard never bound the scans that asked the others.

The test is `a_holder_that_reaches_only_a_minority_loses_its_lease_on_time`. The limit of ten seconds stays for a node that a majority hears, but that hears none. It looks just like a node whose downlink is full.
