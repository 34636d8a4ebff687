# Waiters with padded ids shared a revision

**Where it was found.** In commit `fd46961`.

**How it showed.** `etcdctl` prints a lease's id with 16 digits. Of 15,000 pairs of keys that ended in ids spelled like that, 3 had
one `create_revision`, so that both waiters would have held the lock.

**The cause.** `LeaseId::queue_of` left a leading zero in the queue's name, so the two wrote different rows and did not conflict.

**The fix.** Zeros and minus signs are trimmed from the end of the name. Capitals and two's complements are recognised too.
The longest spelling that fits counts, since the two's complement of -8 also ends in its decimal digit.
**The test** is `padding_and_capitals_make_no_other_queue`.

**The cost.** Queues whose names differ only in such an ending, like `job1` and `job10` with no separator before the id, are joined
one after another.
