# A watch could not get past 240 MiB of previous values

**Found by** a model testing the clients' side at 363cd6d6, and again at 9c0982de.

**How it showed.** 240 values of 1 MiB were deleted. A lone watcher with `prev_kv` that resumed from before that was ended with `too many requests`, at every node.

**The cause.** The watch set room aside for its whole batch. Each response was then admitted on its own, and a connection that holds more than is free is refused. A batch was shortened only above 256 MiB.

**The fix.** Room that is set aside for a batch no longer counts against its connection's share. A batch of several transactions ends at 16 MiB of previous values. No more than 256 MiB are set aside for one, since reading showed that a batch of over 341 MiB would have waited for room for ever.

**The test** is `a_batch_that_has_found_room_can_be_sent`.

**The cost.** A batch that is shortened has read up to 16 MiB in vain, for each halving. The largest single transaction can take some 90 MiB more than is counted for it.
