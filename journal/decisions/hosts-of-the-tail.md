# Which machines hold the tail

## The problem

[On 400 machines](whole-site-again.md), the tail was full at 2,000 of its 5,000 edits a second. Its five replicas still held 54 to 68 other seats of about 350 MB each. Their threads ran for 46% of the time and waited for their core for 45%, where the median node's ran for 26%.

The rule was that a tail stays, since it is as much work anywhere else, and that its nodes give their other seats away. They did so three at a time, and only to nodes that had not lately been overloaded. That would have copied 95 GB in over ten minutes, again after each death of a host, and five new machines stood nearly empty meanwhile.
A starved member was not noticed either. The rule for that began at 60% of a core, which a thread that waits as long as it runs never reaches.

## The options

| option | why it was or was not chosen |
|---|---|
| Move the tail to nodes that hold little | Chosen. It copies a few megabytes for each seat. Giving the other seats away remains, for a ring without light nodes. |
| Give all the other seats away at once, from 275 sources | Not built. It is five deaths' worth of copies, just when the ring is at its limit. |
| Give them to thin members | Not built. It is quick, but 275 segments would lack a copy by choice. |
| Let the hosts steward nothing | Not built. A steward's look at a calm group is cheap, and two members that disagree about who is busy would both leave the job to the other. |
| Compare machines by a fixed piece of work that each times | Not built. The hosts of virtual machines withhold time mostly at wake-ups, which late timers show and a short loop does not. |
| Move off any starved thread | Not built. The machines' tunnels took the core in proportion to the packets, so all five were starved and so would their successors have been. The tail would have toured the ring. A member is compared with the other four, which have the same work. |

Measured work could not serve as the handicap. By its units the other seats were 4% of a host's work, and a sample's noise in the tail's part is as large as they are. So a host's handicap counts bytes, and a full share doubles it, as the threads' times suggest.

A member that no reader asks does not know that its segment is hot, and it may be the steward. So the rule goes by the stamps that writers bring.

## Results

These are stories in `testing/sim/tests/tail_members.rs`, with 15 full nodes of 25 MB, six or seven newcomers, 250 appends a second, and copies of 100 KB a second. Each is one run.

| | before | now |
|---|---|---|
| The tail's five seats are on newcomers | not within 40 s | the first 11 s after the traffic began, and all after 27 s |
| A member whose thread waits, with turns of 3 ms | keeps its seat | has lost it within 15 s |
| All five wait like that | they stay | they stay |

Work is measured over 9 s, so the first 5 s pass before anything is known. The simulator does not charge a node for its other seats, so it cannot show what the tail gains.

## On 72 machines

That ring had no light nodes, so the hosts gave their 2 GB away, which took about 100 s. **A pause between two runs then undid that.** Without its traffic a host was an empty node, and three of the five took on some 400 MB of copies each. Those trickled on at 2.5 MB/s through the next run, in which these three were the slow ones. That is read from their counters, since offers were not logged.
All three lost capacity, but no better node was there.

A host now remembers its tail for two minutes, and gives up copies for balance that are under way. That has run only in the simulator, and no real ring has had light nodes to move to.
