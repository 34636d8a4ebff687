# The libraries went on in another ring

A model testing 3df282f5 let an address pass to a restored ring during a `db.scan`. The scan ended after 1,000 of 3,000 rows, without an error. Writing the test showed a worse case: a function that had read in the old ring committed in the new one, because its compares ask only whether a key is older than the snapshot.

A snapshot now remembers the `cluster_id` of its first answer. A page or a check from another ring ends the attempt. A commit cannot be judged by its answer, which comes too late. But it is named by a lease, and only the ring that granted the lease has it. So a commit is sent only under a lease of the snapshot's ring.

`a_function_starts_over_if_its_endpoint_passes_to_another_ring` shows it.

One case is open. `torc import --from` a running torc ring copies its leases, so a program that runs on through such a move, against the manual, can still commit there with reads from the old ring. A model showed that for Python. Closing it takes a request that names its ring.
