# A witness never forgets a node

**How it shows.** A witness keeps a row of about 50 bytes for each node that has ever asked it. In a small ring that is every node, so a million nodes that come and go leave 50 MB on each disk. A witness that leaves
also sends a resignation to each of them.

**Why no row is simply deleted.** A witness without a row confirms any disk, and it is just the nodes that are long gone that [come back on old copies](revived-views.md). That holds after a proper leave too. To take no new
nodes beyond some number would leave those without a witness, which is as bad.

**What could work, and has not been built.** Each disk could say when it was first used. A witness could then delete its oldest rows, remember the latest such time among them, and decline any unknown node that is not younger.
A live node would have to drop a witness that declines it, without taking that for a leave.

**The test** is `a_witness_forgets_nodes_that_are_long_gone`, which is expected to fail.
