# Pages over tombstones

## The problem

A tombstone stays among the live keys for five minutes, and a page carried every one that it passed, 2,048 a round.
Ten keys beyond three million fresh tombstones were refused as too large after 7.6 s, and the second try timed out.
A queue, which is read just where it was deleted, got slower with every item taken.

## The options

- **A table of their own for tombstones.** Live rows are then dense. But every put of a new key looks in two tables, a read
  of the past must merge in the keys deleted since, and RocksDB's own deletion marks lie where the tombstones were, so the
  scan below is as long as before. Not built.
- **Move them there once the replica is level.** No reader is ever in doubt. But it is a second sweep, and the last two
  seconds' worth are still walked and sent. Not built.
- **Leave them where they are, and remember the long runs.** Chosen. Nothing changes among the keys on disk, and a node without such runs
  pays for a look into an empty map.

## How it works

A page leaves its tombstones out, and says how late they may be. Where replicas' live rows differ, the level nearly always
tells who is right; otherwise one more round lists the tombstones from that key on. [The protocol](../../docs/design/reads.md#tombstones) has the argument.

A run of 32 tombstones or more becomes a **void**, which scans hop over. Every scan finds them, and so does one deletion in 32, by
looking to both sides; so the first reader after a great delete is quick too. Neighbours are joined only when they are of
like age. A single void that took in every fresh tombstone would be of no use to a snapshot that is a moment old.

Voids were lost in a restart at first, and are [now saved](../bugs/saved-tombstone-runs.md).

A lock hops as well. For that, a tombstone no longer counts against a key that was read as absent.

## The numbers

Three real nodes, development builds, on crowded cores; one run each unless it says otherwise.

| | before | after |
|---|--:|--:|
| the first ten keys beyond 3 million tombstones | no answer | 13 and 33 ms, in two runs |
| a queue's first ten, straight after a delete, at 1,000 tombstones (median of 19) | 9 ms | 10 ms |
| at 10,000 | 23 ms | 13 ms |
| at 50,000 | 57 ms | 13 ms |
| at the end | 143 ms at 85,000 | 11 ms at 100,000 |
| CPU an operation for pages and edits without deletes, four runs by turns | 319, 366, 382, 455 µs | 321, 402, 402, 390 µs |

In the simulator a page of 5 must go through at most 207 keys on three replicas, beyond up to 3,000 tombstones, also at a
revision that is one step old (`sim/tests/tombstones.rs`). 3,000 random seeds passed, with 1,117 pages in doubt. Guessing either
way instead is kept as two planted bugs.

## Wrong guesses

- *A void's weight only chooses which to forget, so it need not be exact.* Both parts of a cut void kept the whole weight, and
  joining added them up. Under a bulk delete it doubled until it overflowed, and the node stopped. Neither the model
  test nor the seeds cut one void often enough; a real delete found it.

## Still open

- Runs shorter than 32 are walked, though not sent. A node remembers 4,096 voids.
- A read of the past walks the keys that were written since, and those deleted up to about twice as long ago.
- A replica that has missed a delete refuses a writer who has read that range, until it is level.
