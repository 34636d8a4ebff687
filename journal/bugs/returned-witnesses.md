# Witnesses that came back, and were never told

**How it showed.** Both spares of a ring of seven were down while new machines took all the seats. They came back, and ran in the ring for minutes. Later they were started with the former members, behind a
partition, and vouched for their old disks. The group answered without an acknowledged key.

**The cause.** Only a node itself told its witnesses what they had missed, and these nodes had been rolled back meanwhile. The case had been counted among [the impossible ones](revived-views.md#what-stays-impossible), but that
argument holds only for witnesses that meet nobody who knows better.

**The fix.** When a node's acceptance of a view that replaces a member leaves, it makes an *errand* of its milestone and of the witnesses that it owes one: those that seem dead, and those that it has dropped. The other members and the
proposer keep that on their disks, and pass the milestone on until each witness has answered. Whoever accepts such a view also hands all its errands to the proposer, so they last as long as the group does.

This is safe because an errand is only a late packet. It replaces what its disk would have had replaced, and so no objection. The model `witness` delivers it at any later time, also after its disk has been rolled back.

**The tests** are in `holes/witness_returns.rs`. Without errands, all three read stale in every seed. One of them does so too if errands are not handed on, or are kept only in memory.

**What is left.** A witness is told within four seconds of being heard, and otherwise when its turn comes. That is every two minutes, or later if more than 30 are missing. Until then it is as good as still away.
A node keeps only the latest 128 errands. Some bound there must be: a dead witness cannot be told from one that is away, so without one the list would grow for as long as nodes die.

**The cost** is one message and one row, of some tens of kilobytes in a ring in which many nodes have died. A node asks after each dead witness every two minutes, and after one every four seconds at most.
