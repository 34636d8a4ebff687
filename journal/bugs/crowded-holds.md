# Holds in a crowd lasted twice as long

**How it was found.** The audit found it, on real processes.

**How it showed.** Beside a following backup that saved every two seconds, [the audit](../../docs/testing.md#the-audit) could still read a revision that was 585 s old. A hold is promised to end after five minutes.

**The cause.** Every packet carries the holds, so a node keeps only eight, and merges two when there are more. It always took the two youngest. The eighth hold thus took over the end of
each new one until the oldest had run out.

**The fix.** The two are merged whose ends share the most leading bits. Among nine holds that end within five minutes, two always end within the same aligned span of 67 s. Those spans are
the same at every node, so no series of merges takes an end out of its span.

**The test.** `a_crowd_prolongs_a_hold_by_little_more_than_a_minute` in `crates/protocol/src/wire/holds.rs`. With the old rule a hold lasted 273 s too long there.

**The cost.** None.

**That still left up to 67 s.** The room in a packet need not be the room in a node. A node now keeps 300 holds of each kind, and a packet carries eight of them: the three oldest, which are
all that matters now, the three youngest, and two of the others in turn. The test is `a_hold_in_a_crowd_ends_on_time`. Beyond 300, which takes more than one new hold a second, a hold lasts at most 1.05 s too long
(`a_flood_prolongs_a_hold_by_little_more_than_a_second`, which has replaced the test above). Packets are no larger, but the stored row can have 12 KB, and in a crowd a new node needs some hundred packets to learn of every hold.
