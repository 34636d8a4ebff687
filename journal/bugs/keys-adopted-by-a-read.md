# A lock's key was withdrawn after a read had adopted it

This is one of [several bugs](withdrawn-holders.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** A recipe got the key of a cancelled call, or saw it through `Leader` as Go's `ResumeElection` does, and went on as its holder. The key was then withdrawn.
etcd 3.4.23 deletes the key in that story too, and even if a library has adopted it or another call waits with it.

**The fix.** A read that asks for that very key, or for the first to have been created, pins it before the client sees it.
The tests are `a_key_that_a_recipe_has_only_read_is_not_withdrawn` and the two after it.

**The cost.** Such a read takes a second round if it finds a key that is named after its own lease, and the client may write that key. It then needs the segment of the `attached` row.
The first such read of a service's key also commits. A full segment at first refused that, and so the read, and now lets it pass (`a_full_ring_lets_a_waiters_key_be_pinned`). No other read does more than before.
