# A quiet watch starved beside a busy one that was read slowly

**Found by** a model testing the clients' side at 363cd6d6, as a suspicion.

**How it showed.** Two watches shared a stream, whose client read just as fast as one of their ranges was written. The quiet one heard no progress for up to 29 s. After a whole history of that it would have been cancelled.

**The cause.** The driver takes a batch back if its watch has not come for it within a second, and a stream comes for none while it has something to send.

**The fix.** A batch of up to 1 KiB is never taken back. The watch has paid for more than that.

**The test** is `a_tiny_batch_waits_for_its_follower`.
