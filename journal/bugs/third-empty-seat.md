# The third dead member's seat waits for a full copy

This bug is open.

**Who found it.** A model checking clients' records against the promises at 6ae10142.

**How it showed.** Three of five members died five seconds apart, while copies were slow. The first two seats voted again within seconds, and the third only when a full copy had ended.

**The cause.** A thin member's base must be vouched for by a majority of full seats, and only two are left.

**Why it is not fixed.** Three thin members would be a majority without any older row. All rules of reads and catch-ups rest on each majority having a seat with every write, and [the model](../decisions/thin-voters.md) refutes
both weaker ways of vouching, `evicted-member-vouches` and `base-ignores-silent-members`. The older rows cannot reach a third disk sooner than a copy, so the seat can at best have a lesser vote.

**What was tried.** Such copies were given the precedence of a catch-up that a majority waits for. That was dropped before it was measured: the script's copies already run at the owner's limit, and hundreds of them would again [hold up those catch-ups](catch-ups-behind-copies.md).

**A lesser vote was then built**, at 6098d45e. The two full members alone vouched for the third base.

| version | what the simulator showed |
|---|---|
| Only that | Five vote within seconds. With both full members paused, a read says that a committed key is absent. |
| A call counts two thin answers at most, so does a catch-up, and such a group has no direct commits | That read is refused. The group also outlives the deaths of one more full and one thin member, which it does not today. But with both full members dead it refuses for ever, and `torc recover` finds nothing to recover. |

The same rule was put into the model `thin`, with no failures at all. It read wrongly in eight steps: a full learner counted as full although its thin predecessor spoke for the seat. With that mended, and with evictions held to
the new quorums, it still reached states from which its plan could not make the group full again, with three members and with five. We did not find out whether another plan could.

It was not kept. Status, `safe-to-stop`, the mending of holes and a recovery's plan all count majorities of their own. And a coordinator of the previous release, which may run in the same ring, counts any three answers, and so would give the
wrong answer of the first row. It would take two releases, of which the first only learns to count.

**The tests.** `a_third_seat_votes_again_within_seconds` is expected to fail. `a_group_outlives_four_deaths_within_one_copy` passes.
