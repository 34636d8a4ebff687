# Reads across a change of view

Thin voters make two changes of view out of every death, and a lost site makes about four in every segment. We asked what those cost
the readers, with `torc-sim days ordinary lost-site-a --nodes 30 --seconds 16 --warm-up 10`.

## The problem

After the requests to the dead node itself, the largest cause of late reads was a second round trip. A reader with a stale view is
normally told so within a millisecond, by the replica at its own site. But after a death that may be the very replica that is
gone. The news then takes 40 ms, the new round takes 60, and a read is late at 90. A read that is in flight while the view changes
fares the same.

## The options

| option | verdict |
|---|---|
| Send each new view to every node | It was not tried. That is 400 messages for each change, and it does not help reads in flight. |
| Count replies of neighbouring epochs together | This is unsafe, and is the planted bug `CountAcrossEpochs`. |
| Let the replica serve the read in its own epoch too | We chose this. A majority still comes from one view, and a call id grows by a byte. |

The first draft kept track of which members would answer unasked, and asked only enough others. It needed three special cases, for
members that had not adopted the view, for those that had left it, and for the one that sends the value. Asking all five again
costs a few messages for each reader and change, and needs none.

## Results

These are one run each of seed 0, so small differences are noise.

| | before | after |
|---|--:|--:|
| ordinary day: reads that were late for a second round or a learner's refusal | 80 | 31 to 34 |
| lost site: the same, without refusals by nodes of the lost site | 745 | 420 |
| lost site: on time in the worst 10 s | 97.33% | 98.50% |

Pages have 200 ms, and can afford the second round, so they still begin again.
