# Views, restarts and the ring

## The problem

Majorities and Paxos Commit assume a fixed group, and ours change by the minute on the word of a detector that is often
wrong. A restarted node may also be running on last week's copy of its disk without knowing. The starting design had
rules for both, argued on paper: one member changes at a time, and restarts take a second path of their own.

## What was chosen

**The views come first, and the ring follows.** A node's position is where its heaviest run of seats begins.

| | a node picks a position, and views follow it | **positions follow from seats** |
|---|---|---|
| two nodes claim one range | the seat flaps until the ring has stabilized | two proposals, of which Paxos takes one |
| the ring's owner is of the wrong site | needs stand-ins anyway | a stand-in, who announces the view to the owner |
| a ring with no data yet | nothing to place twenty nodes between | they are spares, with empty stretches |

Only the second was built; the first lost on paper.

**One invariant instead of two paths.** In every later view a majority of the seats either have a fact or do not vote yet.
Writing that down showed that "one member at a time" is not needed for safety, since the seats, not the nodes, are what
overlaps. So a view may reseat every restarted member at once, and a whole ring comes back in one change of view.

**The second path is only a second kind of quorum.** The same Paxos instance takes either a majority of members who have
not restarted, or all five. Any two such quorums share a disk that is not old. Merges use the same two kinds.

**Copy first, then propose.** The newcomer does both. While it copies, the old view still serves, and an invitation that is
not renewed lapses, so a suspect who returns has cost a partial copy and no change of view.

**Eviction needs four seconds of unbroken suspicion.** A wrong verdict lasts until the next probe, half a second later. At
0.5% of probes, eight in a row do not happen; at 50%, in the simulator, they do all the time.

**Joins take three views.** "Freeze one, let the other absorb it" leaves the frozen one stuck if the other's members change
first. Here the right half only pledges not to choose until it knows what the left chose, and both keep serving. The left's
offer comes first because a joined segment has one set of floors, and both halves must hold theirs still to be checked.

## Wrong guesses

- **A node that has left can forget the segment.** With two rolled-back disks and two laggards, its "I have nothing" would
  complete a roll call for a dead view. It now keeps the newest view for good.
- **One predecessor is enough**, and **a source for part of a split can answer for the whole.** Both lost data; see
  [holes-found-by-attack.md](../bugs/holes-found-by-attack.md).
- **Dropping a segment's data can be two writes.** A crash between them left dockets that nobody would ever close. The
  simulator found it.
- **A transaction can simply start again when a view changes.** A delete over some forty small segments on a ring that was
  still balancing missed five two-second deadlines in a row, and on real nodes one edit in seven was tried twice. Small
  segments are now read side by side, and only the displaced share is prepared again.

## Still open

A second founding under one id, and a range without any disk, have been dealt with: [holes](../bugs/holes-found-by-attack.md) 16 and 17.

- A dead member that cannot be replaced, as in a ring of exactly five, makes the next whole restart wait for an operator.
