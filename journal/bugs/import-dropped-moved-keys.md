# An import dropped keys that had moved to another lease

**Who found it.** A model testing the operator's tools at 3df282f5.

**How it showed.** A client put three keys again every second, each time under a new lease. `torc import --from` said "Copied 3 keys with a lease" and exited with 0, and the ring had none of them.

**The cause.** The command took a lease that had ended for proof that its keys were deleted. A key may have left it before. The revocation of ended copies at the end of the import did the same to keys that had been copied in time.

**The fix.** [The final comparison](../decisions/import-ends-by-comparing.md) runs after that revocation. For each key whose lease has ended, it reads the key from etcd at the present. If its `create_revision` is unchanged, it writes it under the lease that it has now. The value stays that of the copied revision, since all other values are. The new value was the alternative, but it would tear a transaction that wrote this key together with another. The command counts the leased keys as it finds them in the ring, and says how many it has left out.

If etcd goes on listing a key under a lease that it denies having, the import now fails, where it used to drop the key.

**The cost.** One read of etcd for each key whose lease has ended.

**The test** is `a_key_that_has_left_its_lease_before_that_ended_is_copied_with_its_new_one`.
