# A boot token that vouched for an old disk

**How it showed.** A machine was restored from a snapshot that included its memory, and its node was started. With two members that had been
stopped earlier, it made up a majority and answered without an acknowledged write. Three folders that had been carried to new machines, and were started again on the
old ones, did the same.

**The cause.** The boot token lies in the machine's memory, so it was as old as the disk, and the two agreed.

**The fix.** A node with a good token asks its [witnesses](../docs/protocol/membership.md#witnesses) too. It helps to choose no view, and is no learner's source, until half of them
have answered or a second has passed. An objection makes it an old disk like any other, whenever it comes. A node also passes a milestone for every ten seconds in which its
segments are written, so that a snapshot gives itself away although no view has changed. The tests are in `holes/restored_tokens.rs`.

**What stays open.** A kill must never need an operator, so three killed members must serve although every other node is gone. A restored machine that reaches no
witness which knows better has the same disk, token and packets. So does one that was restored within seconds, before its next milestone. Two stories that are expected to fail show the first case.
A process that is resumed together with its memory never starts, and so asks nobody.

**What it costs.** A restarted node gets its seats back one round trip later, or one second later if most of its witnesses are down.
