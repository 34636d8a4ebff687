# A node left, and was then needed for a roll call

**How it showed.** In the simulator, a ring was terminated as a whole and started again after a reboot. In three of 57 seeds a segment never served again, although every node had kept its data or said that others held it.

**The cause.** A candidate had asked the members to accept it for a seat, and was then told to leave. It dropped its proposal, found that it had no seat, and wiped its disk. But Paxos obliged the next proposer to finish that
proposal, so the view named a node that was gone. That weakened the group, and after a power cut the roll call waited for it until an operator gave it up.

A second way turned up on reading. A member that was replaced before it had caught up left at once, since it had no copy that counted. But until its successor has caught up, a roll call needs its word that it never voted.

**The fix.** A leaver keeps its disk while it is a candidate for the next view of any segment. To end that, it proposes a view that changes nothing. Either that is chosen, or its earlier proposal is, and it hands the seat on like any other.
The rules of a change of view are untouched: any node may propose, and this proposal needs a majority of voters like most others. A former member that never caught up now waits for its successor, as one with a copy does.

**The tests** are in `testing/sim/tests/holes/stopping.rs`. `a_candidate_that_leaves_after_it_was_accepted_is_not_missed` and `a_member_that_never_caught_up_waits_for_its_successor` failed before. Each has a control, in which
the node gets away.

A candidate that lost power could also [forget that it was one](forgotten-candidacy.md), and then leave in the same way. The test for that is `a_candidate_remembers_its_proposal_after_a_power_cut`.

**The cost.** One more view, when a candidate leaves. If the group cannot choose one, the candidate stops without wiping its folder.

A recovery's stand-ins [could leave in the same way](stand-ins-that-leave.md).
