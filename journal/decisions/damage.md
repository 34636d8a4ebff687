# Damage costs only what it has touched

**The problem.** One flipped bit set a node's whole store aside. Three bits, in different keys on three of five disks, stopped a ring as soon as a crawl read them, although every key had four good copies. Nothing read cold data, so damage gathered until then.

**How it was found.** By flipping bits in the files of real processes. [The design](../../docs/design/damage.md) has the rules and the argument.

## In the ring

| option | why it was or was not taken |
|---|---|
| Drop the damaged replica, and copy it anew | Three replicas of one segment with one bad key each are then three empty disks. |
| Fetch the one value whose checksum is known, from anybody | It needs no quorum. But it works only for large values, since a lost block of a table does not say which keys it had. |
| Go on voting, and refuse only the lost keys | Every read, validation, watch and copy would need the check, and to miss one is to answer "absent". |
| Note holes while the node runs | Waiting reads would see the hole. A learner could also take a source's intents before it mended, and its versions after, and miss a write that had meanwhile become an intent again. |
| **Note holes only at a start, and fill them before the catch-up** | Taken. A new run is already shut out of all of that. It costs the node a restart. |

Two first guesses were wrong, and each is now a flaw in the model.

- **To fetch only versions.** The damaged replica may have been the only one to have applied a commit, while the others still had intents. It would then vote with neither.
- **To keep the resolved timestamp.** A replica ignores commits below it, and so would have ignored the intent that it had just inherited.

The lost keys' entries in the change index have to go too. Otherwise anti-entropy would list them as present, and never fetch them.

### Lost history cost the newest versions

At first a key that had lost any version was a hole as a whole, and the rest of it was deleted. A simulated strike at the same seconds of three histories showed the loss: all three deleted a sound newest version, and the segment stopped.

| option | why it was or was not taken |
|---|---|
| Take lost history for collected, at once and with no hole | It is the least code. But a reader gives up at the first replica that says "collected", so one bad disk would fail backups and watches that four good copies could serve. |
| Give it up when no sources are found within a timeout | A brief partition of the damaged node would do the same. |
| **A hole says up to when versions are lost. It is filled as before, and taken for collected only if most have lost it, it has expired, or in a recovery** | Taken. Every reader and every pull already reckons with a history GC timestamp at any height, so raising it is always safe. |

The change index is now made again before it is asked whose history was lost. The last lost version of a key is filed under one that survives, so the new index always names the key. Before, losing both cost every key.
Damage to the history of most replicas is now part of the simulator's random runs.

## In the store

Holes alone leave much uncovered. A table's index, footer or properties are a large share of a small file, and a bit there loses the whole file, whose keys span every segment. A bit in `Meta`, the manifest or the WAL loses promises, which no replica can give back.
Three such bits would still have stopped a ring. That is why there is local redundancy too.

| option | why it was or was not taken |
|---|---|
| Try each bit against RocksDB's block checksum | It mends one bit and no bad sector, misses the footer, and has to parse error messages for offsets. |
| Write an empty block over the damaged one | Older rows in lower files would show through. |
| Delete the range, and let compaction drop it | A compaction still reads the block, and fails. Files of level 0 cannot be deleted by range. |
| **A page of parity for every 64, in a second file** | Taken. It knows nothing of RocksDB, takes 1.7%, mends in place, and lets the scrub read in order. |
| **Write a damaged table anew from its sound rows** | Taken for what is beyond parity. It reads the whole store, and needs room for the table. |
| Keep the WAL up to a damaged frame, as an old disk | Three such disks would lose acknowledged writes without a word. |
| **A locator of 12 bytes in each frame** | Taken. It mostly lies in the padding. To try each bit instead takes time in the square of the frame's size. |

A scrub by rows would also find damage that is older than a file's parity. But it takes one random read for each large value, some 60 a second to pass 19 GB in a day, against one a second by files.

**Not done.** More than one bit in a frame of the WAL, or two pages in a stripe of `Meta`, still costs the whole store. So does damage to a manifest or a small table in the seconds before it has parity. A bit in `FORMAT` keeps the node from starting.
A salvage has not been timed on a store of a donor's size, nor `torc verify` on a large ring.

## Comparing replicas

To hold one revision for a whole run would keep hours of history on every node. So `torc verify` takes a new one whenever the old has been collected, and names the revision with each difference.
A digest ends after so many keys that exist, and not so many rows, since replicas differ in their tombstones and would otherwise seldom end at the same key.
