# A revocation reached nobody, or was not stored

**Found by** a model testing the operator's tools at 363cd6d6.

**How it showed.** `torc authority revoke --endpoint A,B` exited with 0, and the ring never heard of it, because A had been revoked itself. Also, a node whose disk was full when a list came forgot the list at its next start, long after it had room again.

**The cause.** The command stopped at the first node that took the list. A node tried to store each list only once.

**The fix.** A revoked node answers with an error, and the command tells every endpoint. A node tries again every two seconds until the list is stored.

**The test** is `a_revocation_gets_past_a_revoked_node_and_a_disk_that_fails_at_first`.
