# A busy key stayed locked while the tickets' segment was lost

**Who found it.** A model testing [the first fix](outages-that-spread.md#a-ticket-became-the-anchor-of-a-batch).

**How it showed.** The segment of the tickets and receipts lost its majority, and a busy key in a healthy one could not be written for the whole outage. That took named writes with false compares (6 of 12 rounds), or the combiner's death (3 of 8).

**The cause.** A batch's record was kept in the lost segment. A receipt counted as its member's write, and so became the anchor. And the members that wrote nothing were only taken off under the locks, whose anchor was then a ticket.

**The fix.** Every round of locks is anchored in the contended range. A batch commits only if its last member writes that anchor. The members after the last such writer are now put back before the locks, as far as the combiner can foresee them.

**The tests** are `a_busy_key_is_not_left_locked_by_members_that_write_only_their_receipts` and `a_busy_key_is_not_left_locked_by_a_combiner_that_dies_with_the_tickets_segment`.

**The first version starved other writers.** It sent away every member that only read the busy key, if no writer of that key followed it. A model testing it had 40 clients compare one busy key and add to another. They fought over the second by locks, for up to 9 s.
A batch that writes nothing in the contended range is now anchored at another key of a client (`writers_of_one_busy_key_that_read_another_share_batches`).

**The cost.** Such a batch holds a read lock on the busy key while its own segment is lost, like any other transaction in doubt.

**What stays.** Writes that were sent to a dead combiner [end as unknown](outages-that-spread.md#open-a-write-whose-combiner-dies-together-with-the-tickets-segment) while their tickets are out of reach.
