# The third dead member's seat waits for a full copy

This bug is open.

**Who found it.** A model checking clients' records against the promises at 6ae10142.

**How it showed.** Three of five members died five seconds apart, while copies were slow. The first two seats voted again within seconds, and the third only when a full copy had ended.

**The cause.** A thin member's base must be vouched for by a majority of full seats, and only two are left.

**Why it is not fixed.** Three thin members would be a majority without any older row. All rules of reads and catch-ups rest on each majority having a seat with every write, and [the model](thin-voters.md) refutes
both weaker ways of vouching, `evicted-member-vouches` and `base-ignores-silent-members`. A safe rule would have to leave majorities of thin members out of every quorum. That was not built.

**What was tried.** Such copies were given the precedence of a catch-up that a majority waits for. That was dropped before it was measured: the script's copies already run at the owner's limit, and hundreds of them would again [hold up those catch-ups](catch-ups-behind-copies.md).

**The tests.** `a_third_seat_votes_again_within_seconds` is expected to fail. `a_group_outlives_four_deaths_within_one_copy` passes.
