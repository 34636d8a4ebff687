# A commit that came after the comparison

**How it showed.** A majority [woke in the midst of a change of view](forgotten-promises.md) and acknowledged a write, whose decision was delayed. Its members met the real line, listed their newest versions, and then applied the decision.
The line confirmed the list, and they deleted their copies.

**How it was found.** It was found by reading the code, and then brought about in the simulator.

**The cause.** A member that compares votes no more, but a decision takes effect in every view. The list was made once.

**The fix.** A replica counts the versions that are new to it. A comparison during which that count has changed begins again, and a new version also voids one that has ended.
That cannot go on for ever, since the view has ended and a repeated decision stores nothing new.

A commit that is still undecided when the member gives way is one that it [has only accepted](forgotten-promises.md#what-stays-open).

**The test** is `a_member_keeps_a_commit_that_it_applies_while_it_compares`, which failed before.

**The cost** is another comparison for a member that applies something meanwhile, which is mostly one round trip.
