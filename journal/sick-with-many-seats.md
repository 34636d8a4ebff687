# A node with many seats calls itself sick

**How it shows.** In `scripts/scale pages 15 1000 7`, one node can find its packets late for two minutes, although its machine is no worse than the others'. It then gives up its seats and sends its clients elsewhere,
as a sick node should. No answer is wrong, and the other nodes serve. This was [first seen](three-sites.md#a-listing-of-1100-segments) on eight quiet cores. On four crowded ones, the founder stayed slow for minutes in two of three runs.

**The cause is its own tick, and not the hot segment.** In the one of those runs that was profiled, the founder had 950 seats. It used a tenth of a core, but twice a second it ran for 20 to 44 ms without a break, much of that
in a steward's work for each segment. A packet is late after 25 ms. A node takes lateness for its own work only above 60% of a core, so it blamed its machine. Four other nodes with as many seats were slow only now and then.

While the listing's cover was being opened, the founder also used a whole core for 45 s, and pages took up to 4 s. In the other two runs they took longer, and live nodes were evicted.

**What would mend it.** Either the tick takes its segments in several turns, or the driver tells the node how much CPU its longest turn has used. Neither has been tried. There is no test, since the simulator's turns do not grow with their work.
