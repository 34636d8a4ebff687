# `torc retire` waits for a node that has left

**Who found it.** A model testing the operator's tools at 3df282f5.

**How it showed.** Three of five members were retired and exited with 0, and the other two were killed at once. The ring served, but the command went on showing replicas to move.

**The cause,** by reading. A view names the node that a member has relieved. If that member does not answer, nobody can say that it had caught up, so the picture of the ring counts its predecessor as needed. Without a spare, no later view ends that.

**It is still open.** Disregarding the predecessors of dead members was considered, and not built. The command could then say that the ring no longer needs a leaver that is merely paused, and whose successor died before it had caught up. A sound fix needs evidence that the leaver has ended its leave.

**The test** is the expected failure `a_node_that_has_left_is_not_awaited_after_its_successor_has_died`.
