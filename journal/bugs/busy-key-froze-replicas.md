# A watch of a busy key, or a restart beside one, froze its replicas

**Who found it.** A model testing transactions and the combiner at 363cd6d6.

**How it showed.** A counter took 4,000 adds a second for 20 s. One watch from before the adds then silenced all five replicas for a minute or more. The restart of a member
that had missed the adds silenced its sources for up to half a minute, and a spare froze itself while it stored them.

**The cause.** To find an old version, `step_over` scanned the key's bucket from its beginning, so one second's versions cost the square of their number. A page was bounded by
what it returned, and not by what it visited. Before the combiner no key had so many versions.

**The fix.** That scan now begins and ends exactly. To move only its beginning cured the sources but not the spare, whose turn still visited 5.8 million rows: it stores versions
newest first, and the scan ran on through the later ones.

The node also counts its visits now, in `io/visits.rs`. A page of changes, a chunk, a read and a digest end after 32,768, and a count charges its lookups as they are. The walk queue
holds further such requests back once a turn has made as many. The simulator counts rows by itself, and fails any run in which a turn visits over 400,000.

**The tests.** The three in `testing/sim/tests/combining/many_versions.rs`, which all failed before.

**The cost.** A page of a busy key's changes has under 2,000 versions, so a watch needs more round trips. Each row passes one more indirect call, which was not measured.
