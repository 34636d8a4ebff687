# Two reservations of one busy key kept defeating each other

**Found by** a model that traced `so_does_an_add_that_reads_a_range_and_cannot_be_combined`, which failed after an unrelated change, and with 5 of 60 other dice.

**The cause.** Reservations are read locks, so two transactions can hold one on the same key. The senior's write lock then waited for the junior, and was turned away just before that had finished reading. The junior lost to the senior's next reservation,
and reserved again at once. That went on for over two seconds.

**The fix.** A senior waits 0.4 s longer, and a transaction that loses a key which it had reserved pauses for 0.2 s.

| | failures in 60 |
|---|--:|
| before | 5 |
| reserving before the first attempt | 22 |
| only the longer wait | 3 |
| only the pause | 5 |
| both | 1 |

**The cost.** A senior behind an orphan is turned away later. The remaining failure was not traced.
