# A released hold was renewed while the hidden range was down

**Who found it.** A model reviewing the design at 3df282f5, by reading. The test below then showed it on real processes.

**How it showed.** After `torc release-holds`, a majority of the first segment was killed. A node then granted a hold on the released revision.

**The cause.** The release is a row in that segment, and a node took a failed read of it for "not released".

**The fix.** A node remembers the latest release that it has read, and goes by that when it cannot read. `torc release-holds` has every node that it can reach read the row at once.

Refusing every hold while the row cannot be read was rejected. A backup of healthy keys would then lose its revision through the outage of another range, which is worse than old versions that stay for the length of that outage.

**The cost.** The command makes one call to each node.

**Still open.** A node that has not read the row since the release or since its own start renews the hold until the segment is back. Closing that needs the release in the packets that spread the holds, which is a change of the format, and was not tried.

**The tests** are `a_released_hold_is_not_renewed_while_the_first_segment_has_no_majority_but_a_later_one_is`, and the expected failure `a_node_that_has_restarted_knows_of_a_release_while_the_first_segment_has_no_majority`.
