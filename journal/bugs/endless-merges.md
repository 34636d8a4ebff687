# An idle ring split and merged a segment for ever

**Who found it.** A model testing overloads at 363cd6d6.

**How it showed.** Five idle nodes with one value of 1,000 KiB and one of 100 KiB chose four views every ten seconds.

**The cause.** A tiny segment was merged into any left neighbour below the limit. The sum could exceed the limit, and was split again at the same key.

**The fix.** The sum must be below the limit.

**The test.** `an_idle_ring_does_not_merge_what_it_would_split_again`.

**The cost.** A tiny segment stays beside a nearly full one.
