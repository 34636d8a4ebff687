# Balancing

## The problem

Keys are not hashed, so bytes and traffic pile up, and seldom in the same place: Tallgrass has most of its bytes in
articles and most of its work in small listings. A node has one thread, so the busiest sets the ring's capacity.
The first balancer weighed bytes alone and passed one segment at a time to a neighbour.

Figures are from `torc-sim balance` (see `docs/simulator.md`) on 25 nodes at three sites, unless they say otherwise.
**Peak** is the highest node over the mean. **Copied** is a multiple of all the bytes that the ring holds: 0.8 is the
least that can spread five nodes' data over 25. Ranges are over two or three seeds, so small differences mean nothing.

## The design

- **One weight.** Work counts 1 for a key read, 5 for a key written and 1 + rows/10 for a page. These are estimates, not
  fitted to a profile. The mean bytes weigh an eighth of the mean work, or `light_work` if that is more, so an idle ring
  balances bytes and a busy one work. Nothing moves until some node is above the mean by more than a slack.
- **Recruiting.** A heavy node picks one that is worth less where it is, a spare above all, and gives it whole shares of
  its stretch; up to four recruits copy at once. The recruit takes its new seats first and returns its old ones
  afterwards, so relief does not wait for cold bytes, and nobody leaves on a rumour. Worth is what a node takes off the
  sum of squares among its three neighbours on each side. The same number evens out the nodes between arcs.
- **Shifting** a border does the fine work. It moves what must cross there in the end, within 40 to 75% of the step.
- **Cutting to size.** Each replica keeps small samples of recent keys. A gift uses an existing border if one is within
  20%, which aligns the arcs, and otherwise cuts at the shortest key that is near enough, which keeps listings whole.
- **Spots.** If a quarter of a new sample falls in one gap of an older one, that is a tail or a popular key. Busy
  neighbours are cut away from it, its segment may grow to a whole share before its past is cut off, a tail is not moved
  unless its node has two, and a spot that is more than a node's share is left out of the mean.
- **Disks.** Balance fills a node to 80% of `--max-data-gib`, from 90% it sheds, and at 100% it refuses even repairs.

## Results

| | first balancer | now |
|---|---|---|
| sorted import: peak bytes as it ends | 4.5 to 4.6 | 1.7 to 2.1 |
| 60 s later | 2.3 to 2.4 | 1.2 to 1.3, at rest |
| copied | 1.2 to 1.4 after 120 s, and still moving | 1.4 to 2.0 |
| skewed keys: peak bytes 60 s after the load | 1.8 to 2.1 | 1.2 to 1.3, at rest |
| copied | 0.8 to 1.0 | 1.0 to 1.4 |
| a range at 20 times the rest: peak work after 20 s, 60 s | 6.6, 4.7 | 1.9 to 2.2, 1.4 to 1.5 |
| copied for that; seats moved from then on | 0.6; 8 in 20 s | 0.9 to 1.0; 1 in 40 s |

Part of the gain is a faster copy: the first balancer used an eighth of the bandwidth.

On 100 nodes an import is at a peak of 1.3 and at rest 100 s after it ends, having copied 1.8. The busy range is down to
2.1 in 20 s, and 1.5 in 60 s, for another 1.05 copied; it then still moves two seats a second. On 1,000 nodes the trial imports far faster
than the founders can send: 80 s after it the peak had fallen from 160 to 52, but 40 s later it was back at 83, with
seven nodes in eight in use. The cause is not known; a large refused gift that is then returned to a heavy neighbour would
do it. That run was not followed to its end.

With 25 real processes, 50,000 articles and 3,000 operations a second, on twelve cores shared with other work, peak work
was 1.1 to 1.5 from 20 s after the load on, recent changes lay in one segment, and 1.9 GB had been copied for 1.3 GB held.
In a second run the cores were so crowded that only 6% were on time. Measured work then swung widely, and the balancer
chased it and copied 5 GB. Since then a node that turns requests away takes no gifts; that has not been measured.

## Options tried

| choice | one way | the other |
|---|---|---|
| recruits at once: peak as an import ends; copied | **four**: 1.7 to 2.1; 1.8 to 1.9 | one: 3.2 to 3.7; 1.6 to 1.9 |
| a full copy, when another arc changes the view: copied | **goes on**: 1.6 to 2.1 | starts again: 2.2 to 2.4 |
| what bytes weigh under `site` traffic: peak bytes; peak work | **1/8**: 2.6 to 3.3; 1.3 to 1.6 | 1/4: 2.6 to 2.8; 1.3 to 1.6 |
| a node that has been still for 30 s: copied when one node joins, in mean loads, over 40 seeds | **is heavy only from 1.3 slacks**: 0.7 on average, 2.8 at worst | keeps its slack: 1.9 on average, 21 at worst |

What bytes weigh is a draw at the light load that can be simulated. An eighth stays because it bounds the uneven work more
tightly on paper. Giving any segment to any light node would copy least of all, but gives up the stretch that lookups
rely on, and was not tried.

## Wrong guesses

- **Halve, and halve again.** Bytes were copied several times, and an amount agreed early in an import was stale by the
  time it had moved: one node gave away all but a sliver. A gift is now a fixed range of keys.
- **A tail can move like anything else.** A copy never caught up with an import, and the ring stood at a peak of 4.9.
- **Traffic beside a spot is other traffic.** Late requests made the tail's own trail look busy, and a listing was cut
  every few seconds. A border must now divide the last eight samples alike.
- **A verdict survives a split.** A tail that had once been missed was cut so often that it never again had an old sample
  to be recognised by.
- **A newcomer's chain of moves comes from its going to the wrong node.** Leaving it to the very heaviest hardly helped. The
  cause was that it lowers the mean, and so tips over every node that had come to rest just inside the slack. Widening the
  whole slack cured that, but left overfull disks with no move that counted as worthwhile; only "heavy" is widened.
- **Bandwidth is the right brake.** An eighth of it was slow for large values and no brake at all for small rows.

## What is still wrong

- Readers prefer near replicas, so a seat's work depends on the site that holds it, and changes when another arc moves.
  Together with borders that placement closes, that leaves peak work at 1.3 to 1.6 across real distances. Under `site`
  traffic one seed of two was still moving more than a seat a second after two minutes.
- A stand-in stays one for as long as placement bars both neighbours and it cannot give up its own stretch.
- When traffic stops the weights are bytes again, and the ring may copy to even those out.
- Writes are never refused for room, so a ring that is full everywhere outgrows its limits. Old versions are not counted.
- Balance yields to repair at the giver and the taker, but shares a source's uplink with it on equal terms.
- One popular key is only isolated. Its reads are not shared out.
