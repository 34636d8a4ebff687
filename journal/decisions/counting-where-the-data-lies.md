# Counting where the data lies

**The problem.** `count_only` was a scan that threw its rows away. A million keys took 490 rounds of a majority, 11.8 s between sites, and missed the default deadline.
A `DeleteRange` of as many read them all, for 24 s, before it was refused.

**What makes it hard.** The replicas of a majority may each lack different recent writes, so their counts cannot be combined.

| option | outcome |
|---|---|
| Each of the majority sends a count and a digest, and rows are read where they differ. | Kept as the second choice. Three replicas scan, and each load of cold rows costs a round between sites. |
| One replica counts once its resolved timestamp has passed the read's. | Not built. That takes two heartbeats, and an idle segment's resolved timestamp stands still. |
| Count at an old timestamp, then add creations and subtract deletions from a watch's sweep. | Not built. A version does not say whether its key existed before: a transaction may delete a key and put it again. An idle segment's history can also begin above its resolved timestamp. |
| A majority names its recent and locked keys, which are read as usual. One replica counts all others. | Built. It is the existing rule for "nothing above", with exceptions. |

The first 256 keys are an ordinary page. That fixes the timestamp by the existing three ways, and a small count stays one round. Nobody waits for a writer while listing, since a locked key is just one more exception.
The first version read pages whenever the list was too long, on the guess that it would shrink within a second. Right after an import of a million keys it did not: two counts took 6.1 and 4.0 s and sent over 100 MB each, where later ones
took 0.04 s and 5 KB. That is just when people count, so a majority now counts and compares digests in that case. Pages remain for where they differ.

The first version also counted 13,960,634 of a million keys that were being edited. Reading a left-out key moved the cursor back to it.

A reply ends where the replica's cache does. The usual dry run would have scanned everything twice.

A delete is counted beside its reading once that holds 256 KiB, and is refused when the count passes what a commit can hold. Counting first would have cost every small delete a round.

**The figures** are from one run of five processes on loopback, on four cores of a busy machine, with the rows in memory.

| a million keys | time | between nodes |
|---|--:|--:|
| at rest | 38 to 53 ms | 4 to 9 KB |
| while four clients edit them | 83, 64 ms | 50 KB |
| right after their import | 404, 489 ms | 2 to 3 MB, with other traffic |
| a refused delete | 37 ms over gRPC | 4 KB |

With six nodes at three sites 20 to 60 ms apart, one run gave 110 to 145 ms at rest, 266 and 287 ms under edits, 359 and 372 ms after the import, and 81 and 106 ms for the delete. The first count after all
nodes had restarted, with empty caches, took 1.2 s.

**The second is not always kept.** With nine nodes at those sites, in two runs on a crowded machine, the first count after an import took 3.3 and 2.6 s, and the next 0.5 and 0.4 s. At rest, the first counts at the three sites took 0.25, 0.6 and 1.2 to 1.3 s.
All were exact. The likely cause is that each load of cold rows costs a round, and that an import's files now arrive uncached. That was not profiled.

**Checked by** the model `count` with five flaws, which leaves out the digests, four planted bugs with a story each, and the random runs, where a reply counts two to eight rows.

# Stale reads

A site that was cut off could read nothing. A bound on staleness was considered and dropped: an idle segment's resolved timestamp does not move, so its replica could not show that it is fresh even when it is. The answer instead names
the timestamp at which it was true, which lets the simulator's checker judge it as a read of the past. Mapping `serializable` to it would have weakened promise 3 for programs that set that flag today.
