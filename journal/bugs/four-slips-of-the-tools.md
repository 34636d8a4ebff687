# Four slips of the operator's tools

**Found** by a model testing the tools at 9c0982de, the first two by reading. The last was among the unexplained observations.

| slip | cause | fix | test |
|---|---|---|---|
| A lossy recovery of any range ended the hold of a read-only backup. | Such a hold may be a day old, and the ring's time leaps by a year. | Its age leaves whole leaps out. | `a_leap_of_the_rings_time_does_not_end_a_readers_hold` |
| `torc join --replace` took another ring's invitation if the installed one was unreadable. | It compared only with that file. | It falls back on the data folder's copy. | `another_ring_is_refused_although_the_installed_invitation_is_gone` |
| After a restart, status blamed `no_space` on empty disks. | The scanner of leases asks whether members have had room, and a restarted one cannot say so. That counted as a refused request. | It is not counted. | `restarts_beside_expiring_leases_are_not_counted_as_a_lack_of_space` |
| Status said that all was well while `/health` said "overloaded". | Without clients, no request failed. | Before it says so, it asks that node's `/health`. | `all_is_not_well_if_the_node_that_was_asked_cannot_serve` |
