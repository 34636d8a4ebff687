# A killed import left a lease that etcd had revoked

**How it showed.** `torc import --from --follow --prefix a/` had copied a lease, whose last key was then deleted. The command was killed, etcd revoked the lease, and a second run said that the ring was like etcd. The holder could still renew that lease in the ring.

**The cause.** A second run found the first one's leases by their keys, or took all of the ring's if it overwrote every key. A copy has no keys before its first is written, and after its last is deleted or has moved to another lease.
A second run without `--overwrite`, which an empty range allows, looked for no leases at all, even if it imported every key. Nor did one with `--skip-leased` or `--missing-only`.

**The fix.** Before it grants a copy, the command grants a second lease, the *marker*, whose id is a hash of the copy's id and of the imported range. It renews both together. Every run lists the ring's leases, and takes charge of those that have a marker for its range.
Without `--overwrite` it takes only those without keys, since a revocation would delete the others' keys. The markers are revoked after the command has said that it is done, because until then it may have to be repeated.

**What was rejected**, all by reading.
- To revoke every lease without keys that etcd lacks would end the sessions of the ring's own clients, and of those that an earlier import has moved.
- A key that lists the copies would be seen by clients, and would have to lie in the imported range if the certificate allows no other.
- A field in the lease's row would change the disk format.
- With one marker for all ranges, an import could revoke a copy to which another import is just attaching a key.

**The cost.** Each copy takes one more grant and one more revocation, and its renewals write two rows. The markers show in a list of leases while the import runs. After a kill they last for twice the copy's time to live and ten minutes.
A run with another prefix does not take over from a killed one, unless it overwrites all keys. None of this was timed.

**The tests** are `a_killed_import_of_a_prefix_leaves_no_lease_that_etcd_has_revoked` and the three after it in `crates/torc/tests/copy/moves.rs`.
