# A write of a busy key starved if it also read a long range

**Who found it.** A model testing the core at 6098d45e.

**How it showed.** A `Txn` counted 250,000 keys that nobody wrote, and added to a key that three clients kept adding to. It was refused after its whole 30 s, and stalled those clients again and again. No fault was needed.

**The cause.** Each attempt read everything again, and [its reservation](ranges-that-starved.md) of the busy key lapsed after 0.8 s. Even in time, the reservation would have been released as the prepares left.
Those carry every row that was read and are validated over many turns, so other writers got in between.

**The fix.** After a conflict, a transaction keeps what it has read of long ranges, unless the key in the way lies there. If no key is named, it keeps them every other time. The replicas validate old reads like any others, and a transaction
that ends without writes reads everything again. Long prepares name the reservation and pass its locks, so it stays until the real ones are held. That is safe because a reservation never commits.

**The tests** are `a_write_of_a_busy_key_gets_through_although_it_reads_a_long_range` and `a_long_range_that_is_not_read_again_is_validated`.

**The cost.** The busy key's writers wait while the long prepares travel and are validated. If the long range itself has changed, one attempt may be made in vain.

**No test needs the passing of the reservation.** The simulator validates in no time unless the caches are cold. With cold caches and 600 to 700 loads a second, 1 of 8 rings refused the transaction, and 4 of 8 without the passing.
With 500 or fewer, nearly all refused it either way. That was not traced, and `its_reservation_lasts_while_the_long_range_is_validated` is expected to fail.
The stories keep the range in one segment by their tuning, and pass with the default one too.

## What stays open

A model testing the fix got 40 quiet values of 1 MB by name, on a link of 100 Mbit/s, and was refused three times of three. Only a range that is long by itself is kept, so keys and short ranges are read again.
No fix was tried. `a_write_of_a_busy_key_gets_through_although_it_reads_many_short_ranges` is expected to fail.

If the long range is itself busy, and takes over 0.8 s to read, the transaction still starves (`a_write_gets_through_although_it_reads_a_long_range_that_is_busy`). A longer reservation would stop the range's writers for as long as
the reading takes. To read again only the pages that have changed was not built, since a replica does not say which they are.
