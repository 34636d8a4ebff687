# The hot listing

## The problem

Every edit appends to one listing, and 2,000 readers a second want its newest page. A reader of several keys needs an
instant at which no write in its range is in doubt, and at this listing there never is one.

The [baseline](baseline.md) made one by force, with a **fence**: hold new writers back, wait for the pending ones, read.
So each reader waits for the slowest writer and each writer for the readers. Its counters showed the result: from 4,000 to
8,500 operations a second, deferred prepares went from 0.7 to 3.2 a commit, and to 35 in a collapse.

## The options

**Direct votes and fences**, `6ed7632`. Paxos Commit as in its paper: the coordinator picks the timestamp first, and
replicas vote straight to the managers. It saves a message delay, but a timestamp that a reader has passed aborts the
commit, and every replica talks to every manager.

**Relayed votes, and the timestamp last**, `9fd6f77`, which also removed the first design. The coordinator gathers the
locks, asks the hot segment for a timestamp, and carries the votes to the managers. Readers cut between those stamps and
hold nobody back. The fence remains for ranges with writers that nobody stamped.

**Stamps from named replicas** save a round trip. They were built in two forms, `7afc1a8` and `a90dc46`, and
[run against both of the above](named-replicas.md) with site delays, slow coordinators and a dying replica. The second is kept for use between sites.

## The numbers

The comparison is between commits, so it includes everything else that changed between them:
[shedding and pacing](overload-and-pacing.md), and the balancer. No run had a wrong answer.

One machine, 25 nodes, 8,500 a second, timed alternately:

| seed | baseline: on time | CPU, µs | `ab83402`: on time | CPU, µs |
|--:|--:|--:|--:|--:|
| 1 | 97.758% | 1,739 | 100.000% | 948 |
| 2 | 13.430% | 3,248 | 100.000% | 1,017 |
| 3 | 99.971% | 1,611 | 100.000% | 1,061 |

Nine machines at three sites, with round trips of 20, 40 and 60 ms, and only 50,000 articles:

| | baseline | `ee37cae` |
|---|---|---|
| on time at 4,000 a second, three seeds | 87.6, 88.6, 88.7% | 99.82, 99.70, **95.64%** |
| median of the newest page | 930 to 1,120 ms | 107 ms |
| median edit | 1,350 to 1,840 ms | 121 ms |
| on time at 6,000 a second | 9 to 20% | 99.6 to 99.9% |

The bad third run is explained below. After its fix, `2765282`, that seed gave 99.739%, with p50 / p99 of 27 / 67 ms for a
read, 116 / 353 ms for the newest page and 116 / 226 ms for an edit. With one node killed and one paused for 12 s
(20,000 articles), 98.93% were on time, and the longest stall was 293 ms.

## The choice

Relayed votes and stamps. Readers no longer make writers wait, so the loop that fed the collapses is gone.

## Wrong guesses

- *A fence that is only a fallback is harmless.* It sustained itself. A fence delays writers, delayed writers spoil other
  readers' cuts, and those readers fence. Now a reader waits out a change of stamper first, and a replica rests after a
  fence has run out.
- *The hottest segment will be the stamper.* A transaction may take one stamp, and an edit touches a busy category too.
  Two segments each stamped a part of the edits, so neither's readers could cut, and both stayed hot. That was the 95.64%.
  Now a stamper keeps its job, and writers that have no other choice settle who has it.
- *Reading the frontier at a majority is enough.* The cut must also be written back, or two readers can disagree; see
  [the holes](../bugs/holes-found-by-attack.md).

## When many writers are pending

12,000 appends and 2,000 readers a second collapsed to 21% on time, and the tail's replicas spent 58% of their time in
`on_read`. Each read walked all the pending locks three times, with a search for each one's intent, and each decision walked
all the waiting readers. More delay means more of both, so it fed itself; between sites 750 writers are pending even when all
is well. Since `8d32570`, the same run has 100% on time:

- A lock carries what a reader needs to know of its holder, so the walk is a few nanoseconds a lock.
- A reader waits only for writers among the keys of its page. A straggler, or a dead coordinator, holds up the readers for
  the few milliseconds in which its key is among the newest, and not until it is decided.
- All three replicas of a stamper send values. Only those that gave a stamp wait for its writer, so in one read of five the
  replica with the values had lacked a row, and that cost a round.

## Still open

- The aim is 150 ms at p99 between sites, for commits and for the newest page. Neither is met at the farthest site; see
  [the results](four-hundred-nodes.md#between-sites).
- Writers of one *key* abort each other with no order of precedence. 48 clients got about 170 puts a second, with a p99 of 2.6 s.
