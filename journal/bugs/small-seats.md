# Small segments stayed on the first nodes

**Who found it.** A model testing overloads at 363cd6d6.

**How it showed.** With `--segment-kib 32`, five of thirty nodes held nearly all seats.

**The cause.** A seat under 4% of a node's share was never worth a change of view, even if all seats were like that.

**The fix.** Such a seat moves while it is idle, once its view is 30 s old, if it has over a quarter of a segment's size. Smaller ones are left to be merged.

**What failed.** Moving them at once, or only from nodes above 1.75 shares, made counts miss their deadlines in `every_count_gets_through_while_segments_split`, as [before](repair-storms.md). The second also left
147 seats on a founder and 17 on a newcomer. That story passes now because its ring is never idle for so long. Whether such counts are slower on a ring that has already spread was not measured.

**The test.** `small_segments_are_spread_over_the_nodes` was expected to fail, and now passes.

**The cost.** Such a ring changes about one view for each segment, half a minute after its load.
