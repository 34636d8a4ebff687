# On a full ring, the search for the keys of lost leases waited for room

**Found** by a model reading the code at 6ae10142, and then shown in the simulator.

**How it showed.** After a recovery that had given up some of the leases' rows, a full ring could revoke none of the older leases, although that would have made room.

**Cause.** [The search](lease-rows-given-up.md) writes attachments and leases anew, and a full replica cannot tell those from a client's.

**Fix.** Each of its commits also writes one marker row. The coordinator sees the whole transaction, and says in every prepare that it *makes room*. Only an exhausted disk refuses such a one. At first the marker stayed behind, which failed random seeds. It now goes with the search's other rows.

**Test.** `the_search_is_done_and_leases_end_although_the_ring_is_full`.

**Cost.** A byte in each prepare. A full ring grows by at most the rows that it has lost.
