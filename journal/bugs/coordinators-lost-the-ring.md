# A gateway's further coordinators lost the ring, and took too much memory

Two models testing 3df282f5 restarted all nodes at new addresses. The gateway found them by name, but once it was busy it refused three quarters of its reads, while `/health` said 200. The further coordinators had been given their seeds once, and one that reached nobody still counted as fit.

They now get the gateway's contacts every two seconds, and one that is cut off or sick is not used. `further_coordinators_follow_a_ring_that_comes_back_at_new_addresses` shows it.

The same models saw six coordinators take 2.1 to 2.7 GiB under large reads. Each had a whole budget for reads, and one reader of up to 256 MiB outside it. The further coordinators now divide one budget, and 64 MiB for their largest readers. A request that one of them finds too large is run again by the first. That costs a clone of each transaction that goes to a further coordinator, which was not timed. No test in the repository measures this memory.
