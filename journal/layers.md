# Layers, and the field's words

## The problem

The protocol crate had folders, but nothing kept them apart. One circle of imports held 41 files, 13 pairs of modules
imported each other, and nearly every function took a `Context` of 20 fields. It was written in some fifty words of its own.

## What was done

The types of packets moved to `wire/`, which removed most circles. `Context` became three parts: `Io`, `Peers` and `Flow`.
The serving side moved to `replica/`, and is given only the `Io`. A test fails on any import from a higher layer, and on any
circle of files. The [table of words](README.md) leads from the older entries of this journal to the present code.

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

## A test that failed on the way

A change of the random stream made a story of bulk writes fail, for a reason that had nothing to do with it. A request with
no cached view sent its lookup through a dead node, and lost 200 ms. Such a lookup now takes two routes, on arcs that lie
far apart. That in turn showed that a node could ask for a view that had already arrived in the same turn.
