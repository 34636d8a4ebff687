# Letting go of tombstones and decisions

## The problem

Tombstones and the managers' records must go some day, and each absence can be misread: a missing tombstone as "never
deleted", a missing record as "never committed". The starting design forgets a decision once a majority of every touched
segment has applied it, answers "expired" below a floor, and lets holders drop an expired intent.

## What went wrong with that on paper

Neither was built, so there are no numbers; these are the schedules.

1. **Dropping an expired intent gives a stale read.** W is locked at replicas 1, 4 and 5, and acknowledged. A reader hears
   from 2 and 3, who have nothing. W is then applied at 2, 4 and 5, forgotten, and dropped at 1. The reader's third request
   reaches 1, and finds nothing.
2. **A majority's forgetting can revive an abort.** A, B and C choose Aborted and forget it. D still has the coordinator's
   Prepared. A recovery that asks A, B and D cannot tell "forgot" from "never heard", and must propose Prepared.

## What was chosen

- **Floors that every member has agreed to**, passed round with the probes. Above `forgotten` no record has been deleted, so
  Paxos runs unchanged; below it the answer is final. Tombstones use the same device.
- **An expired intent is dropped only after a pull from a majority**, which brings its writes if it committed.
- **One journal**, in one-second buckets sorted by key, serves catching up, merging and sweeping. A restart compares only
  what lies above its level. A disk that the journal no longer reaches is not reconciled but replaced, which is what keeps
  deleted keys dead.

The price is that one absent member stops its group's sweeping until it is replaced. Old versions are still collected.

## What failed in practice

A ring at 8,500 operations a second ran well for 275 s and then fell from 100.00% to 99.87% on time: the loaded articles had
reached the end of the history window. On the four busiest nodes the sweeper took 40% of the time.

| share of the profile | cause | cure |
|---|---|---|
| 21% | each step looked for its bucket from the start, through all the rows that it had just deleted | resume at the cursor, and walk near buckets instead of searching |
| 17% | a search for an older version of every key, though a bulk load has none | the journal says whether a write created its key |

The first version's collapse after 260 s, in [baseline.md](baseline.md), very likely began the same way. No run shorter than
the history window could have shown it.
