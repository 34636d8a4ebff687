# Status hid starved repairs, and a deaf voter

**Who found it.** Two models at 3df282f5, testing moves and half-broken machines.

**How it showed.** With one full copy of a range left, status said that nothing needed a person, and named no node. A voter that could get no bulk data counted as a full copy, and stopped the collection of deleted keys for as long as it stayed. A day on 72 machines could not be explained from its logs, which left out the moves of the tail.

**The cause.** Every short range got 15 minutes. Nobody remembered a failed download. Only a learner could call itself stalled.

**The fix.** A range with full copies on at most a bare majority gets one minute, unless a site is away or a copy is under way that is not known to fail. Reports carry the sources and the candidates that have failed a node, and status names the node that the failures have in common. They travel among the unreachable peers, with two fixed reasons, so that no packet changes. The last release ignores such an entry for a node that answers. A voter says that it is stalled if its anti-entropy fails and most members have failed it, and is then replaced like a stuck learner. Offers and views of hot segments, and all appointments, are logged at the level `info`, with a limit of their own.

**Tests.** `the_node_that_most_failures_have_in_common_is_named`, `a_weak_range_gets_time_only_for_a_copy_that_is_not_known_to_fail` and `a_voter_that_cannot_fetch_what_it_has_missed_makes_way`. `a_ring_that_is_stuck_is_not_said_to_be_mending_for_ever` allowed two copies of three ten minutes. It now uses groups of five, and allows that only with four copies.

**What is left.** On real processes with a wrong MTU, the deaf voter was named but not replaced, and 580 of 1,000 tombstones stayed for the two minutes of the test. We guess that its main lane breaks too, so that too few of its failures count as strikes for 35 s on end. The expected failure `a_voter_that_cannot_fetch_makes_way_although_its_pings_are_lost_too` stands for that. A better sign would be a resolved timestamp that stands still, but that must not evict voters in an overload.

**What it cost.** A ring in which a range stays at a bare majority asks for a person 14 minutes sooner. The time for copying is still allowed by the size of the data, and not by the bytes that really arrive.
