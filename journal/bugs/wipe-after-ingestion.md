# A leaver that was killed during an ingestion kept rows on its disk

**Found** by a model reading the store at 363cd6d6. It was not seen on a real node.

**Cause.** A wipe deletes files by name, and did not know `PINNED` and `ingesting/`. The rows stayed, and the next start would have turned `PINNED` into a `CURRENT` without a manifest.

**Fix.** The wipe takes both. That costs nothing.

**Test.** `takes_what_an_interrupted_ingestion_has_left_too`.
