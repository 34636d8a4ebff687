# One stuck renewal gave every lease its time again

**Who found it.** A story in which random faults strike only gateways and spares. A silent lease was late in 7% of its seeds.

**The cause.** A gateway took the locks of a renewal, and failed. The scans read at a timestamp, so they waited for that lock, which can stay for seconds. A scan that takes over a second counts as an outage of the ring.

**The fix.** Scans read the newest versions that a majority has stored, and wait for nobody (`Transaction::read_committed`). They never needed more. A countdown begins when a node first sees a renewal, so to see it late is safe, and
the closing compares the row. A holder whose own renewal is stuck behind the lock is reported as waiting.

| option, none of them built | why not |
|---|---|
| Tell a lock from an outage by a second read, of a key that nobody writes. | The time would count, but no lease could be found due until the lock had gone. |
| Go on counting without a scan. | Every lease that had been renewed meanwhile would be tried in vain. |

**The tests** are `no_fault_of_a_gateway_or_spare_prolongs_another_lease`, which now allows no late seed in 100, and `seeds_that_strike_only_gateways_and_spares_pass_as_calm_ones`. The second has the whole random workload.

**The cost** is one more mode of reading between nodes. A scan no longer notices by itself that commits are stuck, which is left to the reports.
