# Segments that were never collected

**Where it was found.** In commit `fd46961`.

**How it showed.** On a node with more than about 60 segments that were written now and then, the last ones in key order kept their old
versions and tombstones for as long as the writes went on. The disk filled, with no fault at all.

**The cause.** The garbage collector took one step every 4 ms, and always offered it to the segments in key order. A segment that is being written
needs four or five steps a second, even if they delete nothing. Wipes that a job was waiting for also took every step for themselves.

**The fix.** The segments take turns, and a node takes one more step after each pause for every 32 segments that it has. Urgent wipes come on
top of that.

**The test.** `holes/starved_collection.rs`.

**The cost.** A node with many segments spends more on collection, and its turns grow with their number, as its ticks already do.
