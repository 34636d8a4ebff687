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

## What stays open

**A recipe that adopts a call's key by only reading it can still lose it**, and then takes itself for the holder beside the next waiter. Its read is the same request as that of an
onlooker. So either every read keeps a key, and any client that lists the queue stops cancelled calls from leaving it, or none does. Sparing only the key at the front
is not enough, since the recipe may read its key while another is ahead, and it would let a call that was cancelled during an outage block the lock for as long as its
lease is renewed. The test is `a_key_that_a_recipe_has_only_read_is_not_withdrawn`.

**A call whose node is cut off for five seconds loses its place if a later call with its lease is cancelled just then.** Nobody can tell that node from a dead one. If its claim were kept,
a client that repeats a call after a node's death and then cancels it would stay in the queue, and block the lock. Losing a place is the smaller harm, since the call fails and is never given the lock.
The test is `a_call_that_is_cut_off_keeps_its_place_when_a_later_one_is_given_up`.
