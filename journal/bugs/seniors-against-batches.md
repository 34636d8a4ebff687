# A busy key stayed unwritable on slow disks, or after a pause

**Who found it.** A model testing the core at 9c0982de.

**How it showed.** With syncs of 450 ms, 20 puts a second of one key stopped committing within seconds, in 9 runs of 9, and in 3 of 8 at 363cd6d6. With fast disks and deadlines of two seconds, one pause of a site left 98% of 300 puts a second refused for as long as they kept coming, also at 363cd6d6.

One node with a slow disk did the same to the other four, since it went by that disk when it judged whether a batch would come in time.

**The cause.** A write that had waited in vain for a batch locked by itself, with the age of its first attempt. As a senior it defeated the next batch, whose members so became the next seniors.
The limit of three seconds on a combined write's age added a way into that state. It was checked under the locks, so that one old member made all the others lock again.

**The fix.** A write that a combiner has given back, or that is too short of time for one, locks as a junior. It keeps its age for further batches. A combiner weeds out old writes before it locks. A node's own disk no longer keeps its writes out of the batches.

That ended the freeze on real nodes, but with syncs of 500 ms the simulator still refused a quarter of the writes. A batch then takes two seconds, and three timeouts were shorter than that: the sequencer's, its caller's, and that after which a
coordinator locks its ticket. Each of them now adds the syncs that it waits for. A waiting write also keeps its key marked as contended, and one that is too old is refused rather than given back.

| syncs | unserved of 400 in six seeds, before | after |
|---|---|---|
| 300 ms | 0 to 400 | 0 |
| 500 ms | 274 to 400 | 0 to 55 |
| 1 s, twice what the promises assume | 400 | 307 to 400, one step earlier |

**The tests** are `a_busy_key_is_written_on_slow_disks` and `a_busy_key_is_written_again_after_a_pause_that_was_longer_than_the_deadlines`.

**The cost.** A write in its last half second is more likely to be refused.
