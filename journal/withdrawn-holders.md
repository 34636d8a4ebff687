# A cancelled call took the key from a holder

**How it showed.** Two clients held one lock. A `Lock` call reached a node that was then cut off, and the client called again
elsewhere, or went on with Go's mutex on the same lease. The first node came back, put the key, heard that its client had gone,
and deleted the key. If the lock had not been given yet, the client lost its place instead. And a call that was cancelled while
its node was cut off for over ten seconds never left the queue.

**The cause.** The withdrawal compared only the key's `mod_revision`. That assumes that the call which was sent last also writes
last, and that whoever relies on a key has written it. Go's recipes adopt a key by reading it. The withdrawal was also tried only once.

**The fix.** The row that attaches the key to its lease lists the calls that rely on it, and a transaction that may adopt the key
pins it. A withdrawal deletes the key only if nobody else is left, and is repeated until it is answered.
[The protocol's page](../docs/protocol/leases.md#leaving-a-queue) has the rules and the argument.

**The tests** are in `crates/torc/tests/leases/withdrawals.rs`.

**The cost.** A waiting call reads two rows every two seconds, and its reads of the queue take in one more row. A repeated call
takes one more round to join. A `Txn` with a compare and a put of `NAME/LEASE` reads one more row, and commits if it adopts a key
of the services. A cancelled call leaves five seconds late if an earlier one with its lease is unaccounted for, and its key stays
if a library has adopted it. The `attached` rows of waiters now have a value.
