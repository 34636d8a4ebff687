# Quick moves lost a pedigree, and stranded a former member

**How it showed.** On 400 machines, the presplit of a bulk load spread 4,402 empty segments with 135,918 moves in three minutes, and some overloaded nodes were evicted alive. Afterwards `torc status` said for good
that two groups held two to five ranges. For one of them, `torc recover` listed one evicted node in epoch 33, which did not serve, and five others in epoch 60, which did. No node halted, and no answer was wrong.

**The cause, in the simulator.** A member that has missed more than six views gives way only once a [pedigree](proof-of-descent.md) shows that the later view descends from its own. But nothing makes a move wait for the pedigree.

- A newcomer asks for it only after it has taken the seat, and asks only one member. It asks the others at a tick, for eight segments at a time, and a busy node leaves ticks out.
- A question or an answer is dropped if its receiver is in another view.
- The member that has made way deletes its pedigree with its copy.

So if answers take longer than views last, every member that knows an old view can leave before a newcomer has heard of it. The newcomers then rightly note a gap, and can say neither yes nor no. The straggler asks for ever,
and reports its doubt as a dispute. The gap also keeps the group from taking it for a rival, so nothing halts.

**What was tried to show it.** In each run one member was cut off, and was let back after the moves.

| run | straggler |
|---|---|
| One segment, 14 leaves in 8 to 10 s, three seeds | It gives way. |
| The same, with each pedigree held up until 0.1 s after the next move, and a newcomer's for one move more | It gives way. |
| The same, with all pedigrees held up until the end | It is stuck in epoch 1 beside epoch 16, in all three. |
| 15 leaves, with pedigrees held up until a view has stood for 2 s | It is stuck. This is `a_member_that_has_missed_many_quick_moves_gives_way`, which failed. |
| A presplit of 200 segments on 30 nodes, with 1,000 moves and turns of up to 10 ms, four runs | It gives way. |
| A plan for 240 segments on 24 nodes that changes every 2 s, with 19,500 moves up to epoch 122 and turns of 3 or 8 ms, two runs | It gives way. A third run, with turns of 20 ms on a quarter of the nodes, was stopped unfinished. |

So overload alone has not shown it in the simulator, and the story delays pedigrees on purpose. The machines' logs say nothing of pedigrees. The story ends just as they did, but that they got there in this way is an inference.

**The fix.** A candidate that has its copy fetches the pedigree of the member that makes way, and only then proposes itself. A move can then lose no ancestor, however slow the answers are.
A repair does not wait, since the member may be dead. The story passes with it, and so do the five older ones of `holes/pedigrees.rs`.

It adds a round trip to each move, so it changes ordinary simulated runs, from the digest of seed 0 on. It was first made in 6e5f8c70, and taken back until all seeds and stories could run with it.
It needs no new message, and changes no rule of who may adopt a view. Evictions alone could still lose a pedigree, if they replaced all five members before any answer came. It does not free a node that is already stuck.

**What was rejected without a trial.**

- To take late answers for an earlier view is safe, but the last members that know may still leave before they are asked.
- To keep a newcomer in its seat until it has the pedigree does not keep the five old members in theirs.
- To let a straggler with an empty copy give way unasked changes [the rule of proof](forgotten-ancestors.md#two-attempts-for-a-disk-from-a-forgotten-view), and helps only while segments are empty.

**A node that is already stuck** was evicted by its own group, which has every write. So no recovery is needed, although `torc status` advises one. Emptying the straggler's folder ends the dispute, and costs the ring what any lost disk does. Only the operator can know that no machine was restored.
