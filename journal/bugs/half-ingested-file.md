# A race in the store hid a bulk file from watches and catch-ups

**Found** by a model testing bulk files at 363cd6d6, after one testing storage had suspected it.

**How it showed.** Beside 30 watchers, about one acknowledged file in 550 was skipped by a watch. Members that had been away never got those keys.

**Cause.** A file has two layers in the overlay, one for `Current` and one for `ChangeIndex`. They were added one after the other, and the first already announced the batch's LSN as visible. A load on another thread that came between the two
missed the second layer, yet passed for having seen the file. The cache then learned that the file's span of the index was empty.

**Fix.** A load notes how many layers the overlay had, and is discarded if a later one touches it. One lock around both layers was the first idea, but it leaves the same hole between two files of one batch.

**Elsewhere.** The other things that a loader's thread reads were gone through, by reading only. A checkpoint changes the engine before it removes layers, and raises `checkpointed` last; until then the cache keeps every changed row, and overrules the engine.
A load reads `checkpointed` first, and is discarded if that has moved. Ingested tables lie under their layers until the batch is written. Files of values go only after their readers. Empty ends carry the LSN at which they held. None has this mistake.

**Test.** `no_load_that_runs_during_an_ingestion_hides_a_file`.

**Cost.** None.
