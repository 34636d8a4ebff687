# A cheaper write in the store

**The problem.** The store was reckoned to be half of an edit's CPU. The plan was to keep intents and transaction records outside the ordered cache, make the change index a log, look each key up once, and checkpoint from memory into sorted files.

**Only the checkpoint from memory was kept.** The other threads' share of an edit fell from 129 to 102 µs at each replica, and the bytes written from 10.5 to 7.5 KB, which is from 2.4 to 1.7 times the edit. Most of the latter is owed to values that the coordinator has compressed.
The whole edit cost 437 and 439 µs, since the node's own thread now compresses. Those are one run each of `a4cb15ee` and the new code side by side, on a crowded machine: three nodes, 20,000 articles, 500 edits a second for 300 s, and 20 s of history. The multiple grows with the data.

## The crash argument

It has not changed: a checkpoint is one atomic flush, and its WAL file stays until that is durable. The entries now stay in memory once their frame has been written, and are checkpointed only after it has been synced. So the engine never gets what the WAL lacks.
What is given up is that each checkpoint read the WAL back, and so noticed damage to it. Such damage now matters only if the node restarts before the checkpoint.

## Where the time is

A profile of those nodes at 1,200 edits a second, with the checkpoint from memory, had a third in the store, and no large part.

| | share of an edit |
|---|--:|
| the caches and the WAL's buffer, with all comparisons of keys on the node's thread | 14% |
| the checkpoint's thread, of which a third compares keys | 8.5% |
| the WAL's thread | 6% |
| RocksDB's flushes | 4% |
| its compactions | 3% |

| option | what came of it |
|---|---|
| Remember where each key was last found, so that only its first lookup searches | Built, and removed in the commit "Remove the hints of the cache again". The first row went from 14.1% to 13.6%, and an edit from 322 to 324 µs. |
| Drop the intents that came and went before sorting, and count ones by rows and columns for the locator | Kept. By the profile they are about 1.5% together, which is below what could be measured. |
| Intents in a hash table | Not built. Their cache has some hundred rows, which are in the processor's cache, and the hints had shown such lookups to be nearly free. |
| The change index as a log | Not built. Anti-entropy and watches read it by range of keys, so it would have to be sorted soon after all the same. |
| Ingest sorted files in place of a flush | Not built. RocksDB's C interface ingests into one table at a time, and the pointers must change together with their ledger. It would spare only the skip list, since the files must be written either way. |

**The wrong guess** was that four lookups cost four times one. The first waits for memory, and the others are nearly free. What is left to try is to overlap the first lookups of a turn's keys, and to write fewer rows.
