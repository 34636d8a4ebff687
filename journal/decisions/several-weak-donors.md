# Several weak donors

## The problem

A model testing partial faults at 5a8072a8 gave some of twelve real nodes a line of 5 Mbit/s. One or two were relieved. Three were found slow but kept their seats, and four were never found. Two guards against a shared overload were hiding them.

- A node was excused if any one of its groups had three slow members. Its seats then stayed, and so did that group.
- Healthy nodes counted their weak peers' late packets as their own. Everybody then seemed late, and nobody stood out.

## What was chosen

**Only busy slow groups that give a node most of its work excuse it.** That is the case for which the guard was meant: a hot segment, whose load would follow its seats. The first version lacked "busy". Three weak nodes that shared one nearly idle segment then stayed for good.

**A node leaves out the peers that say that they fare worse than most.** The trial had left out the third of the peers with whom the node itself had most late packets. That would hide a lossy link in a large ring, where each peer sees only a few packets and the late ones fall on a minority by chance. What a peer says of itself does not depend on that chance, so the estimate stays fair. That was reasoned, and not measured.

## On real processes

Twelve nodes had 600 operations a second on four cores of a busy machine, in one run each of ef88f4a1. The weak ones were found slow within ten seconds, and no other node was seen to be.

| weak nodes | their seats, at first and after 150 s | on time at the others, in the last 30 s | with the weak nodes' own clients |
|--:|--:|--:|--:|
| 3 | 95 and 0, where 5a8072a8 had 112 and 118 | 99.7% | 98.2% |
| 4 | 132 and 4, where none had moved | 97.9% | 77.0% |

Until their seats had gone, the others had 94 to 99% beside three weak nodes, and 86 to 98% beside four. So the aim of 99.9% is not met during the first two minutes, nor shown afterwards.

## What remains

A node must do three times worse than two thirds of its peers, so no more than a third can be found at once. In the story with six weak nodes of twelve, none fell sick. Comparing with the median would reach a half, but it was not tried. Idle nodes show a shared trouble late, and ordinary machines differ widely, so it might move seats for nothing.
