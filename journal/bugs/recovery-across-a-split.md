# A recovery of keys that another group still served

**How it showed.** A segment was split after two members had gone away. The group of its first keys was then destroyed, while that of its last keys stayed whole. The two came back, and an operator gave up their
fellows. They recovered the whole former range with an epoch from the clock, and reads on a whole network missed an acknowledged key. Five former members on old disks did the same after `--overrule-witnesses`.

**The cause.** Such members ask the other nodes for later views, but they named only their first key. Nobody was left who had a seat there. The command saw the later view, and did not tell them.

**The fix.** The question names the whole range. In a large ring it may still reach nobody who knows, so `torc recover` also names a node of each later view to those members, and gives up nothing until they have heard of it.

Members that must [compare their copies](forgotten-promises.md) before they adopt a later view brought the mistake back. If their newest version is in the lost half, nobody answers, so they kept the whole range
and proposed to recover it. Their proposal now leaves out the keys of every later view that they know, as if they had adopted it. Without that, `an_overruling_spares_the_part_of_a_view_that_is_still_served` fails in about four seeds of ten.

**The tests** are in `holes/overruled.rs`, and `a_survivor_from_before_a_split_is_told_of_the_half_that_is_served` for the command. One of the stories overrules witnesses behind a partition. The real group keeps its
copies, and both stop when they meet.

**The cost** is one more key in each question, and one more look at the ring in each recovery.
