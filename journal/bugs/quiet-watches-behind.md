# Quiet watches that had fallen behind queued for eight slots

**Found by** a model testing the clients at 9c0982de.

**How it showed.** A gateway with 4,000 quiet watches was paused for 12 s. Their events were late for long afterwards.

**The cause.** A feed that was over ten seconds behind needed [a slot for large batches](crowd-of-previous-values.md) for every sweep, and its first sweep covered less time than it had waited.

**The fix.** A feed that has once reached the present sweeps frugally without a slot. A new one, as after a gateway's restart, does so with one of the 64 small slots, and adds its wait to its span. Reading showed a worse case: a watch of one key resumed a second above the history's end, which would overtake it in any queue. It now skips to the present if the key is unchanged.

**The test** is `many_quiet_watchers_that_are_behind_do_not_queue_for_slots`.

**The cost.** One node can have 72 sweeps of the past under way, in place of eight.
