# Anti-entropy in small chunks ignored the limit on copies

**Who found it.** The model that [bounded catch-ups](catch-up-outrun-by-large-writes.md).

**How it showed.** A member that had missed many small rows fetched them far faster than `--copy-mib-per-second`.

**The cause.** It waited its turn only after a chunk of over 64 KiB, and a chunk of small rows is full before that.

**The fix.** It waits whenever its chunks have added up to that much.

**The test.** `anti_entropy_in_small_chunks_keeps_to_the_bandwidth` was expected to fail, and now passes.

**The cost.** Such a member lags for longer. The first chunk of each segment is still not paced.
