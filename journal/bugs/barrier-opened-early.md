# A watch of an absent key could not resume, and etcd's double barrier opened

**Found by** a model testing the clients at 363cd6d6.

**How it showed.** One of three Go clients had waited in `DoubleBarrier.Enter` for longer than the history when its gateway was restarted. Its watch of `NAME/ready` was cancelled as compacted, which the recipe takes for the event. A watch with `NOPUT` could not resume after a put that it had left out.

**The cause.** [Notes of lulls](../decisions/stock-clients.md) were kept only for ranges. A single key had to [show by itself](patient-waiters.md) that it was unchanged, which an absent one cannot. And a lull ended at any change, whether or not the client was told of it.

**The fix.** Absent keys get notes, with 4,096 places of their own. A key that is found to exist gives its place up, so many such watches only delay the others' first notes. A watch's filters are part of its note's key, and only its own events end its lull.

Reading the recipe showed a second case. `Leave` watches a key from the very revision of its put, and would have spun once that had left the history. The key's entry is that event, so it is now sent, unless `prev_kv` is wanted.

**The tests** are `a_watch_of_an_absent_key_resumes_after_the_history_has_passed`, `a_watch_resumes_although_its_filter_has_left_out_changes`, `a_watch_of_a_key_begins_at_its_last_put_however_old_that_is` and `watches_of_single_keys_crowd_out_no_range`.

**The cost.** Two reads and a write every 37 s for each watched key that is absent, and one read for each that exists.

**What remains.** The recipe takes any end of its watch for the event, on etcd too. So it still opens after a `Compact` and a break, or for a client that has reached no serving node for over four minutes.
