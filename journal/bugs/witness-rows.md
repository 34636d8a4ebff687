# A witness never forgets a node

**How it shows.** A witness keeps a row of about 50 bytes for each node that has ever asked it. In a small ring that is every node, so a million nodes that come and go leave 50 MB on each disk. A witness that leaves
also sends a resignation to each of them.

**Why no row is simply deleted.** A witness without a row confirms any disk, and it is just the nodes that are long gone that [come back on old copies](revived-views.md). That holds after a proper leave too. To take no new
nodes beyond some number would leave those without a witness, which is as bad.

**Why no bound is possible.** Nodes keep coming and dying, and a witness has a bounded disk. Then there are two runs after which its disk is the same, although some node X got no further than a milestone in the first, and passed
a later one in the second. In the first, X and its fellows have been switched off since, and now every node starts after a power cut. The ring is promised to serve, so the witness must confirm X. In the second, X's group was
replaced, and comes back on copies from that milestone, cut off with its witnesses. The witness gets the same question, and must not confirm. To answer that it has forgotten would be safe where the copy lists it, but
then the first run needs an operator. And a former ring that had no spares lists nobody, so any row that is gone is an objection less. A bound would thus trade a promise for a few bytes.

**How small it is.** A row has at most 72 bytes with its key (`a_row_is_small`), and none stays in memory. A ring that replaces ten nodes every day for ten years leaves less than 3 MB on a node that sees them all. The rows go
with the witness's own disk, and are never handed on.

**The test** is `a_witness_forgets_nodes_that_are_long_gone`, which is expected to fail.
