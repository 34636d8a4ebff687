# A crowd at one key

## The problem

With a tenth of the reads and edits on one article, only 85.7% of peak was on time, and the misses were on all articles.
The counters of a smaller run showed why: 225,000 aborted attempts for about 12,000 edits of that article.

A prepare that met a lock was refused. Rivals who arrive together each lock a minority, so all abort. Nobody commits, so every
newcomer reads the same revision and joins the crowd. Each attempt logged its values at 25 replicas, the balancer took that for work,
and the listing came apart under it.

## The options

- **Longer backoff.** It thins the crowd, but nobody is sure to win, and the one who has waited longest has the worst chance.
- **Wound-wait**, in which juniors queue. That suits blind puts. But an edit that queues is stale by its turn, takes the lock only to
  give it back, and holds its other keys meanwhile. The queue would grow ten times as fast as it is served. It was not built.
- **Wait-die**, which was chosen (`replica/waiters.rs`). A prepare waits for a junior, and is refused by a senior. Seniority dates from the first
  attempt. Once one edit has won, the others learn it from a read. A waiting prepare is only a late message, so the argument for safety is unchanged.

| one run each | before | `a70ae42` |
|---|--:|--:|
| 18 nodes, 56,000 a second, a tenth of reads and edits on one article: on time | 96.6%, and falling | 99.86% |
| aborted attempts | 225,550 | 10,778 |
| the longest that an article's edits stalled | 14 s | 0.36 s |
| simulated, 36 writers of one key at three sites: puts in 30 s | 71, and 62 timed out | 303, and none did |
| the fewest and the most for one writer | 0 and 5 | 6 and 11 |
| the same with a replica down | 39, and 65 timed out | 238, and none did |

A reader who has to ask a second replica for the value no longer waits for the next writer too. That came with it, and was not measured apart.
[The way to peak](peak.md) has the figures on 25 nodes.

## What the first version got wrong

It claimed that waits form no circle and that the most senior gets through. A hostile reading found both false.

- **A fence closes circles.** It waits for a writer, who waits for a junior, whom the fence holds back. In simulated runs of contended writers
  and a range reader, a read took up to 9 s. Now nobody waits under a fence, and no wait lasts much longer than a commit. The slowest read takes 2.0 s,
  against 2.4 before there were waits. Fences still run out more often than they did: 107 times in twelve runs, against 47 in eight, and the first version's 821.
- **A writer of eight keys starved.** While it waited for one, juniors took the others. Now they are refused what a senior is waiting for.

## What is left

One key takes one commit at a time: ten a second between sites. Puts that wait at one node could share a commit, but each is owed a revision
at which it can be read.
