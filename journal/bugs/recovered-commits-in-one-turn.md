# A recovered commit was applied in one turn

**Who found it.** A model reading [the journal](long-deletes.md) at 363cd6d6.

**How it showed.** In the simulator, the node that recovered a delete of 40,000 keys applied all its segments in one turn. A second of silence can cost a node its seats.

**The cause.** The finisher applied the decision itself, and so passed the commit queue by.

**The fix.** For a large transaction it sends itself a `Decide` for each part. It stays until those are applied, so that the watchdog does not recover them again. One segment's part is
still one step, as for any commit.

**The test.** `a_large_delete_that_is_recovered_is_applied_in_several_turns`.

**The cost.** The last locks of such a transaction are released a few syncs later.
