# A repeated `Lock` erased its holder's value

**Who found it.** A model testing clients and connectors at 363cd6d6.

**How it showed.** A holder put its name into its lock's key, and called `Lock` again with the same lease. The value was then empty. A repeated `Lock`, or a `Campaign` with the same value, also raised
the key's `version` and gave watchers an event. etcd does neither.

**The cause.** `Waiter::join` always wrote the key, because that write is also what checks the lease.

**The fix.** If the key exists, a call writes only its claim, on condition that the lease's row exists. The key is written only for a `Campaign` with another value.

**The tests** are `a_repeated_call_writes_its_key_only_for_a_new_value` and `a_repeated_lock_claims_the_key_without_writing_it`. The other tests of withdrawals knew by the key's `version` that a
later call had joined. Their later calls are now campaigns with new values.

**The cost.** As in etcd, a repeated `Lock` no longer gives the lease back to a key that its client has put without one.
