# A member that keeps restarting

## The problem

Every restart makes a new view, and every new view threw away the copy of a repair. So one member that restarted more often
than a copy takes stopped all repair in its groups, its own replacement included. With a copy of 20 s and a restart every
12 or 20 s, a dead member was not replaced in an hour. The fleet model could not show this, since it assumed what the code
did not do: that a copy survives another member's restart.

## Copies outlast views

A copy is only a head start, and the catch-up that follows it makes it safe. So it can go on under any later view in which
the range, the seat on offer and the source's run are the same. The steward's offer, the source's pin on its garbage
collection, and the times at which members were last heard are carried over with it. Without the last, a member with a hung
disk would never have been silent for long enough in any one view.

## Who counts the restarts

| option | |
|---|---|
| The view counts how often each seat was taken anew. | Every member would know, but the count ends with the seat. The evicted node is a spare, spares get small segments first, and it would be seated and evicted for ever. |
| **The node counts its own short runs on disk, and says so in its descriptor.** | This works as leaving does: stewards move its seats away, and it comes last for new ones. A node whose disk is rolled back at every start is never flagged, but it no longer stops repairs either. |

Three runs in a row of under two minutes flag a node, and two minutes of uptime clear it. Nothing moves if most of a group is
flagged, or if the only candidate is: three power cuts in a row should not start a storm of copies.

## Results

In the simulator, with one member dead and a copy of about 20 s. A repair with no restarts takes 27 s.

| the restarting member is | down 10 s of 12 | 10 of 20 | 1 of 12 | 1 of 60 | at once, every 3 s |
|---|--:|--:|--:|--:|--:|
| before the change | never | never | | | |
| neither steward nor source | 27 s | 27 s | 27 s | 27 s | 28 s |
| the steward | 47 s | 64 s | 47 s | 28 s | 28 s |
| next in line for steward | 59 s | 83 s | 52 s | 28 s | 30 s |

The restarting member itself was replaced between 21 and 143 s later. These figures are from before stewards were chosen by
their last restart, as told below.

## Wrong guesses

- We thought that the flag covered stewards. One whose runs are longer than two minutes, but shorter than a slow copy, is never
  flagged, and its offer lapsed with each restart. Nodes that have restarted within the hour now come last as stewards.
- A copy still begins anew if its source restarts, or if the segment splits. Going on from another source would have to
  join two replicas' versions in the middle of a key, and was not tried.
- We treated a flagged node as a dead one, whose seat goes to the best candidate wherever that is. When the nodes of one site kept
  restarting, their seats went to another site, which then held a majority. Our first mend never replaced a flagged node at the cost of crowding,
  and about 230 of 100,000 seeds failed because one kept its seat for good. Now that holds only while its whole site is flagged.
- We counted dead members as steady. In a drill, two members died just after a series of blackouts, and the steward offered
  the seat of a third, which was flagged. The rules for views rightly refused to give up a voter that the majority needed. But the offer
  that is being copied comes first, so the dead were not replaced for 90 s. The ring served throughout. We blamed the throttle, the
  links and the drill's ballast before a drill of only `--faults blackout,garble-all,replace` with debug logs showed the offer.
- The exception for a flagged site applied only to evictions. Candidates were still ranked by the flag first, so a site of two
  nodes that were restarted in turn lost its seats, and did not get them back until the flags had cleared. Three separate conditions
  had grown around that. They are now one ranking, `Drawbacks` in `maintenance/placement/group.rs`, and a seat moves only down it.
