# A cover's root stops healthy segments

**How it shows.** While the segment with a cover's root has no majority, no key under the cover can be written, although its own segment is healthy. The page on durability and
the alert `TorcNoMajority` said that the rest of the ring is served.

**The cause.** A reader of a covered listing asks only the root whether anybody is writing. So every writer has to leave a lock there.

**Why it is still open.** The other segments cannot tell a root that is down from one that is serving readers on the other side of a partition. If they dropped the cover by
themselves, such a reader could miss an acknowledged write. A lease on the cover would let a timer decide that this is safe. The only other way is to do without covers, which
moves the same dependence to the readers: each page of a listing would then need every one of its segments. That was not done. The documents now state the exception.

**The test.** `a_healthy_segment_is_written_while_the_root_of_its_cover_is_down` in `testing/sim/tests/covers.rs` is expected to fail.
