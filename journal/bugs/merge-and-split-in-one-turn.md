# A merge and a split in one turn

**How it was found.** The simulator's random runs found it.

**How it showed.** Seed 2191 broke the invariant that a replica's resolved timestamp never falls.

**The cause** was in the invariant. A merged segment takes the lower of its halves' resolved timestamps, which the check allows for. A node
that woke from a pause adopted a merge and the next split in one turn, and the check runs once in a turn. So it never saw the merged
segment, and compared a part of it with the faster half alone. A lower resolved timestamp only claims less, and no answer was wrong.

**The fix.** The check now follows the views that the node has adopted in the turn, and allows just what it would have allowed had they come in separate turns.

**Test.** `a_member_adopts_a_merge_and_the_next_split_in_one_turn` in `holes/views.rs` fails with the old check. The fix cost nothing.
