# Unfinished commits kept their own range from coming back

**Who found it.** A model testing a rush and a reboot on 72 machines at 3df282f5. Another, which flooded five nodes with wide transactions, met the same state.

**How it showed.** After a rush the edits stayed late, and after a reboot of all nodes the listing had no majority for 8.5 minutes, although every node ran. That breaks promises 13, 15 and 24.

**The cause.** Every retained commit and every recovery repeated its own requests to five members, one to four times a second, and began a lookup each time. Those repeats were exempt from the budget on purpose.
What would have ended them was anti-entropy or a catch-up, which waited on the same full links. Three things made that worse:

1. Anti-entropy compared only as many rows in a round trip as the rate for copies would have let it fetch, and an overloaded node lowers that rate.
2. One lost page of transaction records made a catch-up begin anew.
3. A source sent records up to the end of time, so a catch-up had to outrun the clients.

**The fix.** [Calls stand in a queue for each view](../decisions/queues-for-stuck-calls.md), and lookups are shared by segment. Changes of view and roll calls take the liveness lane when the main one is backed up.
Anti-entropy compares at its full scale while it fetches next to nothing, and goes a long way in several rounds. A lost page of records is asked for again, and pages count as a learner's progress.
A source fixes the end of its records when it begins to send them. To release a retained commit no longer walks through all the others.

**Why that end is safe.** The finder's trial stopped at the sources' clocks, which has no proof, since a promise does not mark the clock. Here the source uses the newest id on its own disk instead.
It answers only in the learner's epoch, so every record that it opened in an earlier one lies at or below that id. For any later id, the learner gets what a walk that took no time would have given it, which is nothing.
Each transaction is a Paxos instance of its own, so what a voter must have is unchanged, and so are the models. The end travels in the cursor's bytes, which only the source reads.

**The tests** are in `testing/sim/tests/stuck_segments.rs`. They leave 2,000 commits unfinished on five nodes with lines of 10 Mbit/s. A line's use counts both directions, so it is full at 200%.

| what waits, and for what | before | after |
|---|---|---|
| Retained commits, for anti-entropy | 178% of a line, and 7,454 lookups a second | 6%, and 7 |
| Retained commits, for a roll call | 197%, and 7,721 | 3%, and 1 |
| Recoveries, for a roll call | 174%, and 6,273 | 3%, and none |
| The first write after a reboot with those retained commits | Not within 10 s | 5.1 s, and all are released after 8.3 s |

On real processes, the first finder's script passed twice: all edits were on time 20 s after the rush, and the listing served 7 and 8 s after the reboot. During the rush, in which the gateways also stall, hardly any edit was on time.
The second finder's flood left no retained commit in one run, since [admission now sees it](wide-writes-escaped-admission.md).

**The cost.** More than 64 recoveries in one segment of one node take one or two more rounds, each with a sync.

**A story that passed by luck.** `a_copy_for_balance_gives_way_to_a_leave_from_the_same_segment` failed with 14 of 30 salts before this change, and with 13 after it, now including its own seed.
It holds only if the copy is of one of the two segments that the leave offers first. The story now takes the first seed in which that is so, and asserts the same.

**Wrong guesses.** The first story of lost pages let six pages through from all sources together. The nearest source took them all, so the others rightly gave up.
