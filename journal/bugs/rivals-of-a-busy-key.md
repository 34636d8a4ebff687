# Three fixes slowed some writers down

**Who found it.** Models that compared the fixes with 9c0982de. The question was whether any of these is a collapse, or starves somebody. None is, in the simulator with three sites and four seeds for each of the first two.

| what became slower | why | what was seen |
|---|---|---|
| Swaps by value of a busy key got under half as many answers. | Those that fail at a batch's end wait for the next, or read by themselves. | Sixteen clients got 90 answers and 10 swaps a second. None was refused or took over 0.5 s. With [one round of locks less](batches-anchored-elsewhere.md) they get 100 and 12. |
| Plain puts fell to a sixth beside transactions that read their range. | Those [used to starve](ranges-that-starved.md), and now take turns with the puts. | Beside four such clients, 200 adds and 60 puts a second were all served within 1.1 s, and the nine transactions a second within 1.3 s. |
| Writes to a large lease's keys wait while it ends. | Otherwise [it never ended](overwritten-keys-kept-a-large-lease.md). | The wait ends with the deletion, which took under 6 s for 1,000 long keys on links of 10 Mbit/s. |

A member that writes nothing could be answered from its batch without a ticket or a revision, which should give the swaps their speed back. That was not built.

**The tests** are the two in `testing/sim/tests/combining/rivals.rs`, and `writes_to_its_keys_are_served_once_a_large_lease_has_ended`.
