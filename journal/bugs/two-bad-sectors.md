# Two unreadable sectors in one stripe ended the node at every start

**Found** by a model reading the journal at 363cd6d6: lost-timelines.md admitted it.

**How it showed.** The node exited with "Input/output error" whenever it read there. The design promises a salvage for damage beyond parity.

**Cause.** Such an error was never taken for damage, since a disk that fails as a whole may be sound again later. Only the case that parity can mend was handled.

**Fix.** The node writes zeros over the pages that parity cannot give back. The disk then replaces the sectors, and an ordinary salvage follows. A page is given up only if it cannot be read both before and after the note of the damage has been synced, so a disk that is away loses nothing.
Teaching the salvage to step over errors was rejected: a file of values stays in use afterwards, so its parity and its emptying would fail on the same sectors again.

**Test.** `two_sectors_of_a_stripe_that_cannot_be_read_are_salvaged`, with a preloaded library in the place of a failing disk.

**Cost.** None in ordinary use. An unreadable sector in the WAL still ends the node.
