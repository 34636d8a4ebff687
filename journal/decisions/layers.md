# Layers, and the field's words

## The problem

The protocol crate had folders, but nothing kept them apart. One circle of imports held 41 files, 13 pairs of modules
imported each other, and nearly every function took a `Context` of 20 fields. It was written in some fifty words of its own.

## What was done

The types of packets moved to `wire/`, which removed most circles. `Context` became three parts: `Io`, `Peers` and `Flow`.
The serving side moved to `replica/`, and is given only the `Io`. A test fails on any import from a higher layer, and on any
circle of files. The [table of words](../README.md) leads from the older entries of this journal to the present code.

The moves and renames were one commit, `7684b62`, made by a script so that it could be made again while fixes were still
arriving. The digests of 2,000 seeds were equal before and after it, and around each of the commits that then rewrote comments
and clever code.

## Choices

- **How the right to vote is protected.** Private fields with getters would have changed a hundred readers, and would have left
  setters that anybody could call. Instead only `replica/` can borrow a replica mutably. The one call that grants a vote needs a
  `Sources`, which only the pure function `choose_sources` makes.
- **`cx.io.now`, not `cx.now`.** `Deref` would have spared the four characters, but it hides which part a line uses. A function that
  needs only the `Io` now says so in its signature.
- **Circles of files count too,** not only circles of layers. That forced the watchdog and the admission queue to become types
  of their own, where they had been methods of `Node` that could touch everything.
- **Names on disk and in metrics stay.** They are pinned beside the new identifiers, so dashboards and data folders are unaffected.

## What the digests do not show

Random seeds never reach the concurrency limit, a stalled segment's refusal or a full queue. For those branches the evidence is
the scripted tests and the reading.

## What it cost

`5883ef5` is the last commit before the layers. `54a3073` has them, and also the core's accounting of each request's time. Release
builds of the two ran this trial in turn, on fresh data and a virtual machine of 32 cores that ran nothing else:

```
scripts/setup && cargo build --release --locked
scripts/measure 25 --articles 200000 --rate 68000 --warm-up 10 --duration 25 --seed 1
```

| pair | server CPU an operation, µs: before | after | generator's CPU, µs: before | after | on time: before | after |
|--:|--:|--:|--:|--:|--:|--:|
| 1 | 241 | 226 | 33 | 31 | 98.633% | 99.999% |
| 2 | 211 | 212 | 29 | 29 | 100.000% | 100.000% |
| 3 | 218 | 225 | 30 | 31 | 98.377% | 99.936% |
| 4 | 201 | 233 | 27 | 32 | 100.000% | 99.998% |
| median | 214 | 226 | | | | |

No answer was wrong, and every audit was clean. The median is 5% higher afterwards, which is well inside the spread of the runs before.
The generator does the same work in both commits, so its CPU shows how fast the shared host was in each run. The servers took
between 7.2 and 7.5 times the generator's CPU before, and 7.3 times in every run after. So the CPU is unchanged within the noise,
though four pairs could not reveal a cost of a few percent. [A comparison over a longer span](garbled-writes.md#on-a-whole-ring) is less clear.

## Old and new in one ring

Five nodes of `5883ef5` and five of `16c26ad` formed one ring, each started by `torc node --segment-kib 256`, under this load:

```
torc bench --endpoints-file endpoints --articles 5000 --rate 1500 --duration 360
```

A node of each kind was killed and replaced by a fresh one of the other kind. Six times a node was killed or interrupted, and restarted as the
other binary on the same folder. Then a node of each kind left the ring and was replaced. Of 538,653 operations, 99.992% were on time,
19 failed and none was answered wrongly, and the audit was clean. Afterwards all ten nodes were killed at once and came back as the other
binary, and a second data set, written before that, passed its audit too.

Both binaries have the same series in `/metrics`. `torc status --json` has the same keys, whichever binary asks and whichever answers.

## A test that failed on the way

A change of the random stream made a story of bulk writes fail, for a reason that had nothing to do with it. A request with
no cached view sent its lookup through a dead node, and lost 200 ms. Such a lookup now takes two routes, on arcs that lie
far apart. That in turn showed that a node could ask for a view that had already arrived in the same turn.
