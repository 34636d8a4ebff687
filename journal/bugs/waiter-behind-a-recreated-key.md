# A lock's first waiter slept on

**Who found it.** A model that followed up other testers' leads at 363cd6d6.

**How it showed.** One `Txn` deleted the holder's key and created it again with an atomic add. The waiter's key was then the oldest, but its `Lock` ran into its deadline.

**The cause.** Such a key has one event, a put, and the waiter woke only at a deletion. `Observe` was right, since it places a candidate anew at every event.

**The fix.** A waiter also wakes when the key ahead has another `create_revision`. The mutexes of etcd's client libraries wait for a deletion by themselves, so this does not help them.

**The test** is `a_waiter_wakes_when_one_transaction_sends_the_holder_to_the_back`.

**The cost.** None.
