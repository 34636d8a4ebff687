# A node whose store was set aside did not rejoin without seeds

**Found by** a model testing storage at 363cd6d6.

**How it showed.** A member with a damaged log, and no `--join`, set its store aside and exited.

**The cause.** The peers that it remembered were in that store.

**The fix.** `SURROUNDINGS` has the ring's id and up to 16 peers. A blank store joins through those and its seeds, ignores `--found`, and accepts only that ring. The file is rewritten only when that would double its live peers. A folder that no run of this version has opened has no such file, and still needs `--join`.

**The test** is `a_founder_whose_store_is_set_aside_finds_its_ring_without_seeds`.
