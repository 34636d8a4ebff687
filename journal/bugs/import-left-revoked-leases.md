# A repeated import left a lease that etcd had revoked

**Who found it.** Models testing imports at 33e1484b. It was a known issue of 0.2.0.

**How it showed.** An import that was killed and repeated at once left a revoked lease without keys in 5 of 65 rounds. Two killed imports of different prefixes that were repeated together both spared a lease that they shared.

**The causes.** Reading gave two that fit the first case, and neither was seen in a trace. The second run asked etcd twice about each lease that it inherited, and if the lease ended in between, it neither revoked it nor took charge of it. And a grant of the killed run can take effect after the second has listed the leases. In the second case, each import saw the other's keys on the lease before either had deleted its own.

**The fixes.** The command asks once, and lists the ring's leases again at its end. An import that finds foreign keys on an ended lease deletes its own keys of that lease, and then looks again. Of two imports, at least the later one finds it unused.

A lease with a fixed id that refuses a second import was proposed. It would forbid following two etcds into one ring, which works. This fix also differs from [the one that was taken out](../decisions/moving-from-etcd.md), which looked again at the end of the import and so could end the session of a client that had only released its lock meanwhile.

A script that killed and repeated an import while leases were granted and revoked without pause left a revoked lease in 3 of 25 rounds with 0.2.0, and in none of 100 with the fixes.

**The cost.** One more listing of the ring's leases.

**The tests** are `a_copy_of_a_lease_that_a_killed_run_has_granted_late_is_revoked` and `a_revoked_lease_that_two_killed_imports_share_is_revoked_when_they_are_repeated_together`. The latter replaces an expected failure that imitated the second import by a client's delete. That is exactly the client whose lease has to stay. The race between the two questions has no test, since the second question is gone.
