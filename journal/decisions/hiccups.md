# One node's hiccup in everybody's reads

## The problem

[On 400 nodes](four-hundred-nodes.md), 81 reads and 58 newest pages a second were late, of 85 misses allowed in all. The medians were far within
their limits, so the cause had to be rare delays. Among 400 nodes somebody is always having one. Three ways were found for it to spread:

1. A read asked its reserves only when the *farthest* of its three replicas was overdue. A reserve is farther still, so that was too late.
2. The newest page asks a majority of each of the listing's dozen segments, and was twice as patient with all of them.
3. It also waits for every stamped writer, and so for the slowest of a hundred coordinators.

## What was chosen

1. Each member is due after its own distance, so a silent neighbour is missed while the distant answers are still on their way.
2. A shared page asks all five at once, unless some node is strained. It is read only about a hundred times a second at each site.
3. A manager that keeps a reader waiting for a silent coordinator repeats that coordinator's proposal, and applies it once a majority accepts.
   That is only a duplicate of a message, so it takes one round and aborts nothing.

For the third there were two other ways. Managers can [always tell each other](fleet.md#what-lost), which cost the tail a quarter more CPU. Or a manager could
just ask the others what they have accepted. That is wrong: a newcomer's inherited accept would count twice.

## In virtual time

`testing/sim/examples/tail.rs` at `044bd00`: 48 nodes at three sites, a listing with 10 MB of past in segments of 1.5 MB at most, 500 edits, 1,000 reads and 200 newest pages a
second, five seeds of 20 s. *Hiccups* pauses one node for 30 to 250 ms in every 700. *Kill* ends a replica of the tail. The cells are the shares late, of newest pages and of reads.

| | plain | hiccups | kill |
|---|--:|--:|--:|
| before | 2.18%, 0.05% | 8.18%, 0.60% | 10.2%, 0.37% |
| the first two | 2.27%, 0.04% | 5.40%, 0.46% | 8.1%, 0.31% |
| all three | 2.04%, 0.04% | 2.75%, 0.45% | 8.1%, 0.31% |

So hiccups cost the newest page an eighth of what they did, and reads a quarter less. The ring sends 15% more messages for each edit here, a fixed number that
would be 1.5% at peak. **None of this was run on 400 nodes.**

What remains under *plain* is changes of view, which these small segments have often. One of the tail makes about 200 ms of pages late, and one of its past about 40.
After a kill, a site whose majority has become 60 ms away is late until the repair.

## On real processes

Nine nodes in three network namespaces, joined by a delay line, with 500 edits, 50 bare appends and 200 newest pages a second for 15 s. `edccf63` and `1e8caf2` ran at the same time
on eight cores each, three times. *Slow* stops a node that is no replica of the tail for 150 ms in every 1.5 s. Times are p99 in ms; on time counts the requests to the other nodes.

| case | | commit | newest page | on time, % |
|---|---|---|---|---|
| plain | before | 93, 97, 96 | 141, 107, 104 | 100.00, 99.92, 99.98 |
| | after | 92, 104, 98 | 141, 108, 108 | 100.00 each |
| slow | before | 140, 128, 128 | 205, 213, 230 | 99.66, 99.68, 99.35 |
| | after | 115, 153, 120 | 173, 151, 147 | 100.00 each |
| a replica of the tail killed | before | 259, 222, 163 | 580, 615, 442 | 98.09, 98.09, 98.11 |
| | after | 162, 127, 215 | 372, 133, 368 | 98.69, 99.99, 98.47 |

No answer was wrong, and the audits were clean. So a small calm ring meets the aim of 150 ms for both. On 400 nodes the page had 287, before these changes.

## Wrong guesses

- *The manager may as well tell all segments.* The coordinator was mostly back by then, so the replicas had no intent for the second teller, who took that for a stall.
- *One round trip of silence is enough.* That seconded over twice as many commits as one and a half, and no more pages were on time.
- *Seconding spoils nothing for the coordinator.* Its takeover asked for stamps, which only a holder of the intent gave, so it waited 1.6 s. A manager that has the votes now answers anyway.
