# A cancelled call took the key from a holder

**Where it was found.** In commit `fd46961`.

**How it showed.** Two clients held one lock. A `Lock` call reached a node that was then cut off, and the client called again
elsewhere, or went on with Go's mutex on the same lease. The first node came back, put the key, heard that its client had gone,
and deleted the key. If the lock had not been given yet, the client lost its place instead. And a call that was cancelled while
its node was cut off for over ten seconds never left the queue.

**The cause.** The withdrawal compared only the key's `mod_revision`. That assumes that the call which was sent last also writes
last, and that whoever relies on a key has written it. Go's recipes adopt a key by reading it. The withdrawal was also tried only once.

**The fix.** The row that attaches the key to its lease lists the calls that rely on it, and a transaction that may adopt the key
pins it. A withdrawal deletes the key only if nobody else is left, and is repeated until it is answered.
[The protocol's page](../../docs/design/watches-and-leases.md#leaving-a-queue) has the rules and the argument.

**The tests** are in `crates/torc/tests/leases/withdrawals.rs`.

**The cost.** A waiting call reads two rows every two seconds, and its reads of the queue take in one more row. A repeated call
takes one more round to join. A `Txn` with a compare and a put of `NAME/LEASE` reads one more row, and commits if it adopts a key
of the services. A cancelled call leaves five seconds late if an earlier one with its lease is unaccounted for, and its key stays
if a library has adopted it. The `attached` rows of waiters now have a value.

## Later bugs

These were found after that fix, and have entries of their own.

- [A lock's key was withdrawn after a read had adopted it](keys-adopted-by-a-read.md).
- [A lock's key was withdrawn after it was read beside a write](keys-read-beside-a-write.md).
- [A queue's first key was withdrawn after it was read beside a write](first-key-beside-a-write.md).

## What stays open

Each of these is one record of requests of which two promises demand opposite things, so no store can keep both. A test expects failure on the side that was given up.

**A call waits, a client sees its key, and the call is cancelled.** If the client has adopted the key, it must stay, or the next waiter becomes a second holder. If the client was
only looking, it must go. Nothing in the request says which, so all that can be chosen is which kinds of read keep a key.

- A read that singles the key out keeps it. Hardly anybody but its owner sends one, and a key that stays too long is better than two holders. The test of the other side is
  `a_cancelled_call_leaves_the_queue_although_its_key_was_asked_for_by_name`. A trial in which such a read pinned nothing mended that test, and broke
  `a_key_that_a_recipe_has_only_read_is_not_withdrawn`, which sends the very same requests.
- A listing, a watch or a compare does not (`a_key_that_a_recipe_has_found_in_a_listing_is_not_withdrawn`). A trial in which listings pinned the key mended that test, and
  broke `a_cancelled_call_leaves_the_queue_although_others_have_seen_its_key`. That is the ordinary case of a library's waiter behind a call that times out, and the lock
  would be blocked for as long as the lease is renewed. The same goes for the first key of a queue in a `Txn` that may join it, since Go's mutex asks for that whenever it joins.

**A call's node falls silent, and a later call with its lease is cancelled.** If the node is only cut off, the key must stay, and if it is dead, the key must go. A trial that never struck out
earlier claims mended `a_call_that_is_cut_off_keeps_its_place_when_a_later_one_is_given_up`, and broke `a_cancelled_call_leaves_the_queue_although_an_earlier_one_has_died_with_its_node`.
So did a trial that kept the struck key until nobody was ahead of it. That also leaves the deletion to a node which may not live so long. A refused connection would tell a killed process from a paused one, but not a dead machine.
Any finite wait only moves the border between the two. Losing a place is the smaller harm, since the call fails and is never given the lock.
