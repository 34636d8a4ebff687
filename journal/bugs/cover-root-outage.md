# A cover's root stops healthy segments

**Where it was found.** It was already known at commit `fd46961`.

**How it shows.** While the segment with a cover's root has no majority, no key under the cover can be written, although its own segment is healthy. The page on durability and
the alert `TorcNoMajority` said that the rest of the ring is served.

**The cause.** A reader of a covered listing asks only the root whether anybody is writing. So every writer has to leave a lock there.

**Why some outage must stop the writers.** Suppose that a first page in segment F can be answered without segment S, and that S can be written without hearing from the nodes which answer that page. Part those
nodes from S, and let three things happen: the page is read and gets the revision `T`, a key in F is written after that, and a key in S is written.

1. If the write in S comes first, it was acknowledged before the page was asked for. So a later page at `T` has to show it.
2. If it comes last, it follows the write in F, which the first page does not show. So a later page at `T` must not show it, or the pages would be of no one instant.

Each side gets the same requests in both orders, and no packet from the other. Only clocks could tell the orders apart, and no answer may rest on those. So once the partition has ended, the later page
is wrong in one of them, or is refused. S cannot tell this partition from the death of the root's members. One of three things therefore has to give: the write waits for the root, the first page
waits for every segment, or a later page is refused although its revision is within the history. Other quorums at the root change nothing, since all its members may be on the other side.

This shows that writers depend on some nodes outside their own segment, and not that those must be one group. With three roots, of which each reader asks two and each writer locks two, a cover would outlast any one
of them, and would stop with the second. That would cost every covered read and write a further segment, needs roots without common members, and has not been built.

**What was tried.**

- **A segment gives the cover up when the root has been silent for ten seconds.** The simulator then found an open cover that a segment did not list. The model in `testing/models/src/cover.rs` has this
  as the flaw `UnlistWithoutRoot`, and refutes it.
- **No covers.** In the test's ring the write then succeeds. But the newest page gets no answer while one segment of the listing's past has no majority. That is the same bug for the readers, and
  there any segment of the listing brings it about, where now only one does.

- **The segment gives the cover up, and refuses later pages at revisions that its clocks had not reached.** The model refutes that too, as `UnlistAndRefuseLaterPages`. The root's clocks may be behind, so a first page that follows
  a write in S can get a revision from before the outage. S would have to refuse its whole history since the cover opened, and for good, which ends every hold and backup there.

**The test.** `a_healthy_segment_is_written_while_the_root_of_its_cover_is_down` in `testing/sim/tests/covers.rs` is expected to fail.
