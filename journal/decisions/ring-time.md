# The ring's time

## The problem

Every node started its hybrid clock at its wall clock, and adopted any higher reading in any packet. One spare that was an
hour ahead therefore moved all revisions for good, expired all history at once, and ended a running backup's hold. No answer
was wrong, which is why every check passed.

## Options

| option | |
|---|---|
| Ignore readings that are too far ahead. | Safety needs clocks to follow what they hear, and a ring that had once jumped could never agree again. |
| Follow the median of the wall clocks. | One wrong time server moves a majority. |
| Keep the jumps, and count history on each node's monotonic clock. | Revisions would still be dragged for good, and holds, descriptors and the floors of transactions would each need a second clock. |
| **Let no wall clock in, after the founder's.** | One rule, and everything that counts in the ring's time stays as it is. |

The founder reads its wall clock once, when it draws the first view. Any other node starts from the last time on its disk,
or from zero, and hears the rest. A gap of more than four probe intervals between two readings counts as nothing, since it is
either a pause, after which the peers will tell the time, or a jump of the monotonic clock.

## What it costs

- The ring's time stands still while every node is down, so revisions fall behind the calendar. A node's offset is therefore
  shown against the median of its peers' wall clocks, not against the ring's time.
- After a start or a pause, a node holds its clients' requests until a peer has answered a probe. Otherwise a read would
  be given a revision that is already compacted, and a commit would reach its managers too late.
- `torc recover --found-anew` needs a time above that of data which nobody has any more. It takes the median wall clock,
  and is the one command that can move the ring's time.

## Wrong guesses

- We thought that the time could no longer jump. It can, after an outage of the whole ring, when a node that stayed up is
  heard again. A node that sees such a jump now prolongs its holds by it, and adds one for the history window.
- We thought that nothing safe rested on wall clocks. One thing did. A replica counted its own ceiling before that was on disk
  when it worked out its resolved timestamp, and after a restart the wall clock used to put it above that anyway. The invariants
  found it in 1 of 100,000 seeds, with no wrong answer.
- Starting a node at its logged ceiling looked natural. The ceiling is up to two seconds ahead, so a crash loop would have
  hurried the ring's time along.
- We avoided that at the start of a node, and left it in the catch-up, which took the ceilings of restarted sources as the time.
  We thought that such catch-ups were rare. A check of recorded client traffic showed history ending early after a series of quick restarts
  of the whole ring. A learner now waits for those ceilings, which adds up to two seconds to such a catch-up, and prefers sources
  that have not restarted.
- That wait made every restart of the whole ring cost two seconds, and a ring that was restarted every second never committed. Each
  run began again two seconds below its ceiling. A node now logs the wall clock with its ceiling, and at a start moves towards the ceiling by
  as much time as has really passed. A young run also logs lower ceilings, from 250 ms up. In a story with 20 restarts, one every second,
  none of the runs committed before, and at least 15 must now.
- At first that move believed any wall clock. A recorder that restarts nodes with clocks that are hours off then saw the ring's time gain 4.6 s in
  three minutes, and history end a second early. The wall clock now counts only if it says that five seconds or less have passed. A clock that is set
  ahead by less than that during a restart could still cost up to two seconds of history, so [the wall clock is now left out](../bugs/restarts-and-the-wall-clock.md).
