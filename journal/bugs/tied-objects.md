# Two Kubernetes objects shared a revision

**Who found it.** The manual admitted it, and called it rare. A model that ran Kubernetes on twelve nodes at 3df282f5 met it within seconds, through one gateway, while nodes stalled.

**How it showed.** A watch on the apiserver that resumed after the first of two such objects never got the second.

**The cause.** Replicas lock [residues](../../docs/design/commits.md#distinct-revisions) only within a group. A coordinator took its residues in turn, so they came round again while an attempt was stalled, and different coordinators knew nothing of each other's.

**The fix** has two parts.

- A coordinator passes over the residues of its open attempts. Its later attempts begin after its clock has passed its earlier commits. So its own commits do not tie, whatever their keys, unless one of them has ended with an unknown outcome.
- A transaction that writes a key under `/registry/` also writes one of the 1,024 rows that keep the creations of leased keys apart, unless it takes a stamp. That locks its residue for the whole ring. A blind write still need not read first.

**Other designs.** A fixed share of the residues for each coordinator needs a registry of coordinators, and raises every timestamp by their number. A row for every write, or for every compare-and-swap, would make the whole ring depend on one segment. Cancelling a watch that meets a tie would cost writers nothing, but a watch cannot tell a tie from one transaction with two keys.

**The cost.** The main job pays an insertion into a small map for each attempt. A write under `/registry/` locks a second segment, gives up the direct commit, and stops while the segment with those rows has no majority. At most 1,024 of them commit at once. On twelve nodes that shared three crowded cores, the median of one client's puts was 5.7 to 7.1 ms under that prefix, and 5.1 to 5.7 ms elsewhere. It was not measured between sites, nor at its highest rate.

**What is left.** With another `--etcd-prefix`, only the first part applies. A transaction that writes many objects gives them one revision, as in etcd. That is what `torc delete-range` and the end of a lease do.

**The tests** are `the_writers_of_one_coordinator_never_tie`, `no_residue_overlaps_that_of_an_open_attempt` and `writers_of_the_distinct_prefix_never_tie`. A tenth of the random runs give their cells such a prefix.
