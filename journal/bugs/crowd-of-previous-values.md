# Watches with `prev_kv` queued for eight slots

**Found by** a model testing the clients at 9c0982de.

**How it showed.** A gateway had 3,000 such watches, each of another prefix, with 200 new keys a second and 30 ms between the sites. Events came up to 104 s late, and with a short history every watch was cancelled.

**The cause.** A feed read previous values only with one of the eight slots for large batches, which it held for two round trips. [An earlier fix](previous-value-of-a-new-key.md) made that so for new keys too, and overwrites had always had it. A feed that was ten seconds behind needed a slot for every sweep, so the queue sustained itself.

**The fix.** That new keys were absent is checked without values, and without a slot. Other previous values are read with one of 64 small slots, for one round trip, and the feed queues only if they exceed 64 KiB. A feed that has once reached the present needs no slot merely for being behind.

**The test** is `many_watchers_of_small_previous_values_do_not_queue_for_slots`.

**The cost.** A feed's first large previous value is fetched twice.
