# A log and a cache in front of RocksDB

This entry calls the write-ahead log "the log", and a checkpoint "a fold". [The storage page](../../docs/design/storage.md) describes the present design.

## The problem

At `221de06` an operation cost 330 to 365 µs on ten nodes, and peak allows about 250. Over half of the profile was RocksDB.
Timers around the store's three calls showed why (20,000 operations a second, a busy machine):

| | calls an operation | µs a call | µs an operation |
|---|--:|--:|--:|
| get a key's newest version | 3.2 | 11 | 36 |
| write a version, with its history and journal | 1.5 | 11 to 22 | 26 |
| write and delete intents and dockets | 3.4 | 4 to 7 | 19 |
| scan a page | 0.23 | 145 | 34 |
| the rest | | | 8 |

Flushes and compactions took about 25 µs more, and syncs 22. No call is slow in a benchmark of its own. But a node wakes
every two milliseconds with cold caches and makes a handful of calls, each through a great deal of code and a skip list.
The cost is cache misses, so tuning options does little.

## The options

- **Batch a turn's writes** into one RocksDB write on the disk thread. That takes them off the node's thread, but each row
  still enters a skip list alone, and reads need an overlay anyway. Estimated, not built.
- **RocksDB as the log**, one record a sync, with tables written back later. Its recovery would stay, but every byte is
  copied into a write buffer and mostly flushed too. Not built.
- **A log of our own, and a write-back cache.** Chosen, `6a25a8d`. RocksDB keeps what it is good at: large sorted data,
  checksums, compression and compaction. It now sees one sorted batch every few seconds, on another thread.

This bends the rule that libraries do all but the ring. No engine that we know of has a cache which can answer a *scan*, and
that is the gain here. The price is 900 lines that can lose data, so they were [attacked](../bugs/holes-found-by-attack.md) at once.

## How it works

A write appends to a draft of the log and changes the cache. A sync writes the draft, [in whole blocks and past the page cache](thousand-nodes.md#slowness-that-fed-itself), and calls `fdatasync`; files are
recycled, so that this touches no metadata. When a file is full, a thread reads it back, sorts it, drops the rows that were
both created and deleted in it (nearly all intents), and gives the rest to RocksDB. A restart does the same with what is left.

The cache is an ordered run of slots, each of which also says whether the gap after it is known to be empty. So a page, or
the absence of a key, is answered from memory, and a table that has never outgrown its cache never reads RocksDB at all.
A row that is not folded yet cannot be evicted, so wherever the cache knows nothing, RocksDB is right.

**Old versions were refiled** with it, `e3209ea`. They lay under their key, so each flush overlapped the whole table, and
sweeping one took a seek and a delete. Now each lies under the timestamp of its successor. The table grows at one end and
loses whole seconds at the other, unread. A read of the past follows the chain back from the newest version.

## What else came with it

- **Pages travel packed**, `848d3bc`. A page of 125 rows took some 700 allocations on its way; agreement is now one comparison of bytes.
- **One key has a path of its own**, `client/fetch.rs`, which readers of the same key in the same turn share.
- **The cache of versions without values** (`replica/heads.rs`) was deleted: it had become a second lookup before an equally cheap one.
- **A leaf is searched in strides.** With cold caches a lookup went from 2.2 to 1.6 µs, because the loads overlap.

[Peak](peak.md) has the totals.

## The bursts of misses at peak

Five minutes at peak had a few bad seconds. Logging every turn and sync over 50 ms, on 16 nodes at 54,000 a second, found hardly any long turns.
The bad seconds were slow syncs, of 200 to 600 ms at all nodes at once. Some fell in with other users of the disk. The rest came about once a minute, which is
how often a node compacts, and nodes that began together take the same writes. So compactions are the likely cause, though none was traced, and the cure was not
timed apart: each node now draws its own trigger, from 10 to 20 files.

That load writes 480 MB a second: 240 of log, 120 of flushes and 120 of compactions. Logging a value once, and referring to it from then on, would
save about a fifth of that. It was not built [until later](large-and-wide.md): a fold that a crash cuts short would have to find its sources again, in tables that it has half changed.

Two smaller steps came with it. A fold reads into the memory of the last one, and leaves are found by eight bytes of their keys (`cache/index.rs`).
jemalloc in place of mimalloc changed nothing (167 µs against 160).

## Wrong guesses

- *With RocksDB off the path, storage will vanish from the profile.* The first run went from 327 to 304 µs. A miss to memory
  costs well over 100 ns on these machines, and a lookup in any large structure has a dozen. It is still a fifth of the node's thread.
- *Reading a log file back is nearly free.* Fresh pages are dear in a virtual machine: zeroing the buffer for it was 6% of
  all CPU. Having the allocator keep freed memory for six seconds was taken for the cure, but a later profile still showed 5%.

## Still open

- Rows that are not in the cache are read on the node's own thread.
