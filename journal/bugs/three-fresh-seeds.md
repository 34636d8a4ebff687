# Three fresh seeds that failed without a wrong answer

They were among 5,300, shortly after 6ae10142.

## 320003577: a combiner tried again every millisecond

"The node sends as fast as the network answers." An undecided transaction held the busy key, and the combiner's pause did not grow with its failures. Each attempt went to four groups.
After eight failures in a row, each now adds a millisecond, up to 30. So a busy key can stay idle for that long after a lasting lock has gone.
In `a_combiner_that_meets_a_lasting_lock_slows_down`, 1,148 attempts used to fail in two seconds.

## 320002560: a fault that never ended

A group had no majority for 140 s after the faults, because its source refused every pull while its queue of loads was full. The cause was the simulator's.
When a narrow disk became fast again, the loads that were queued kept their times, and ended at four a second. They now end with the queued syncs (`a_narrow_disk_that_is_fast_again_works_off_its_loads`).

## 320001331: locks outlasted ten seconds

Two of five members died, and a handoff that had been under way replaced a third one a second later. The group then needed the newcomer, whose catch-up took 7.2 s for two pulls.
Its disk was busy with syncs of 250 ms and a third of its reads were cold. The gaps fit the dozen loads that a chunk may need, one after another, each of which waits for a sync. The transaction's recovery was still under way at the tenth second.

That broke promise 5. `a_needed_member_with_a_cold_cache_and_slow_syncs_is_back_in_time` shows that cause: with a warm cache the member was in time.

**The fix.** A catch-up that its group needs begins no further load for one step once 100 ms have passed, and one load takes all the rows of a chunk. If its own change index is still cold then, it asks without listing what it has.
So a chunk waits for two slow loads at most. **The cost** is that it may be sent versions that it has, and that the node's thread reads the rows which have been evicted since their load. Those are mostly still in the system's cache.
The seed itself has been reshuffled since, and shows nothing either way. A source with a cold cache still loads as before.

These were not built:

| option | what stands in the way |
|---|---|
| Let a catch-up that its group needs read without loading first. | The node's only thread would wait for a thousand cold rows. |
| Call the handoff off. | No member had missed enough probes yet. |
| Have a handoff wait for every member's answer. | That only narrows the window. |

## Two of CI's seeds, in which the checks were wrong

At 359df812, seed 1513 said that a replica lacked a lease's row. A commit that the plan of a recovery named had deleted it, and the invariant had booked that deletion only for the old line. It now books every deletion by a sealed node for the later lines too. That is wider than the plan, so this invariant could excuse a key that a plan wrongly deletes. The check of the clients' history is unchanged.

The simulated operator now lets a group wait for its [lost history](lost-timelines.md) to expire, unless a hold keeps that. In seed 142 of the everyday faults, the group then got half a second to come back. It now gets the usual eight.
