# Two runs of one disk

## The problem

A node was paused, a copy of its folder ran elsewhere and voted, and the original then woke. It asked for its seat back,
and voted at once, because it still believed that it had caught up in this run. It had, but before its copy voted. Three
of five replicas then returned an overwritten value, with four disks that nobody had touched. If both runs simply went
on, they took the seat from each other about twelve times a second.

The argument in the protocol's page rested on "a restart ends the membership". It never considered a run that outlives
its successor. [Blind spots](../decisions/blind-spots.md) says why no seed tried that.

## Safety

Two changes make it safe, whoever runs and for however long.

1. A run loses its vote when it adopts a view that seats another run of its node. It cannot get the seat back without
   adopting such a view first, since it has to promise in that view's epoch.
2. A view names a predecessor by its incarnation as well. A paused run can skip the view that seated its copy, and wake
   as the predecessor of a newcomer. If the copy had used the same address, the newcomer would have taken the stale run
   for the seat's last holder. This case was reasoned, not observed; the table tests of `choose_sources` hold the rule.

## Which run stops

| option | why it lost, or won |
|---|---|
| The run that is displaced stops. | A restored backup would stop the healthy original, and turn a good disk into an old one. Two clones that start together each win some segments, and both stop. A node that wakes after its copy has died would stop for nothing. |
| The other members refuse a new run while they still hear the old one. | They cannot tell that from a quick restart without waiting, so every restart would be slower. |
| The displaced folder is marked on disk, and refuses to start. | It needs a flag to override it, and a supervisor's restarts are as well stopped by an exit code. |
| **A run that finds its seat at another address asks there first, and stops if it is answered.** | The seated run stays, and nothing changes in the ring. A node that has really moved waits three probe intervals, 1.5 s, once. |

These were weighed by reasoning; only the last was built. In its story, the copy of a running node stops without a single
change of view, on each of eight seeds.

Two runs at one address, or with no link between them, do not find each other. That is safe, and repairs go on beside
them, since [copies now outlast views](crash-loops.md).

## Wrong guesses

- We thought that a tie-break by incarnation was enough to keep both from stopping. Seed 470 stopped both with late answers.
  A run now heeds only the answer to a question that it asked after it last answered one.
- We thought that only seated runs mattered. Two runs of a spare never met until one of them got a seat.
- Once disks came back at other addresses in random seeds, four stalls appeared that have nothing to do with twins: three
  in roll calls, and a relay that had moved, to which a crowded node went on sending. The last showed in 3 of 100,000 seeds.

## A partition between the two runs

Calls once stalled for 9 s with a run on each side of a partition. We began 120 simulated partitions of 15 s at different moments after the copy's start. In two, neither side took a write until half a second after the partition had ended. No other had a gap of much over a second.
In both, each side had one of the runs and two other members, and neither run had a vote.

That happens if the copy has just been seated, and has not caught up. It may not, since the original and its two companions may have committed a write that its own side lacks. The original may not take the seat back either,
since for all it can tell the copy has caught up, and its side has committed more. A disk that has run twice counts as an old one, so each side lacks three of five, and must refuse.
The story is `an_even_partition_just_after_a_copy_is_seated_stops_writes_only_while_it_lasts`.

## What is still assumed

A virtual machine that is cloned or rolled back *with its memory* has two processes with one incarnation. Nothing in
a packet tells them apart, so that is an [assumption](../../docs/promises.md#assumptions), and operators are told.
