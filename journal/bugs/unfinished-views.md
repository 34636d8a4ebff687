# An unfinished proposal waited for the worst moment

**How it showed.** A candidate or a twin had its proposal accepted, and went away before it heard so. The group went on, with all its members healthy. A minute later, or any time later, one member
started on an old disk, and the range refused until an operator came. So two faults that were far apart added up. One of them could even be a proper leave that had given up.

**The cause.** Nobody finished such a proposal until the next change of view. If that was the restart of a member, the [late view](late-views.md) seated the run that had gone just when the group had no voter to spare.

**The fix.** A member that has accepted a proposal, and has heard from no proposer for ten seconds, finishes it (`ViewProposal::Finish`). The group then replaces the run that has gone, like any other. The member begins only while all are healthy,
and stops unless a majority of the voters that have promised would still vote in the new view. Without that second check, a member that had only just died made the group lose its majority.

**Why it is safe.** Any node may begin a ballot at any time, and this one proposes nothing of its own. Its quorums and the word of the witnesses are those of every other change. The timer decides only when it is tried.

**The tests** are in `holes/unfinished_views.rs`. The three whose names begin with `the_members_finish` failed without the fix. Two others show that [a leaver keeps its disk](leavers-that-are-missed.md) while its proposal is open,
and fail if it does not. The last shows that a recovery which gives up a majority is not finished once those nodes are back, and fails without the check of the majority.

**The cost.** A healthy group may lose one voter for the time of a repair, where it would once have lost it at its next change. If a second member of three fails in that time, the range waits for it. A proposal that cannot be
finished is tried every ten seconds.

**What is left.** A disk can still be lost or rolled back before the proposal is finished and the seat repaired. That is the open bug of [late views](late-views.md).

A recovery that gives up a majority stays accepted if those nodes come back before it is known to be chosen. The group serves again, but its next change of view, such as a restart, may have to finish the recovery. The range then refuses
until an operator chooses a group, as it would have if they had come back a moment later. Choosing the nodes that came back keeps every write. That is [an open bug](overtaken-recovery.md).
