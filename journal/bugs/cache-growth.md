# A cache that outgrew its size

**Where it was found.** In commit `fd46961`.

**How it showed.** Nodes reached 2 GiB when large values followed millions of small keys, when they served a copy of such a mix, and when a restarted
node was asked for many empty ranges. The copy is very likely [the node of 1.2 GB](../decisions/bytes-written.md#five-times-as-much-data-as-memory) that was blamed on the allocator.

**The cause.** The cache looked at one leaf for each row that came in, and a leaf of small rows frees less than one article takes. It also stopped
evicting after three rounds, until it had learned enough new bytes, and did not count keys or gaps among those.

**The fix.** It looks at one leaf for each KiB by which it has grown, and counts keys and gaps. The tests are `keeps_its_size_*` in
`crates/storage/src/cache/mod.rs`.

**The cost.** Taking in a value of 4 MiB may walk 4,096 leaves in one turn.
