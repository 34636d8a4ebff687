# Observations that nobody has explained

These have been seen, but not explained or not confirmed.

- On 75 simulated nodes, 181 requests failed in the first four seconds after [two sites were parted](../decisions/broken-links.md#what-is-still-missed). None did on 24 nodes.
- In five runs on `1f3780c`, `torc recover` ran out of time while one member of a healthy segment was cut off. In one of them, a recovered segment in which that member had no seat stayed catching up. It was not traced.
  Five more such runs, on `13129a0` and `4606ac2`, ended in the same way, and a listing of the healthy segment failed meanwhile.
- In two audits of 100 nodes on four crowded cores, on `13129a0`, nodes were still overloaded two minutes after a lease of 5,000 keys had ended, and `torc status` said that all was well. That breaks promises 13 and 75.
  No answer was wrong. On 16 cores, the same fault (`--seed 908 --faults large-lease`) passed thirteen times in a row on `4606ac2`. The cause was not found.
- One simulated run on `b4dd4dc` ended with two lines of views (`replay 65 --faults twin,crash-loop,crash,partition`). It had a twin at its original's address and a roll call, like
  [a bug that has been fixed since](forgotten-promises.md), but it was not traced.
- A check from outside saw keys unusable for up to 16 s after their coordinator had failed, on a ring that was refusing requests as overload, and for up to 27 s with power cuts and very slow syncs
  ([the runs](../decisions/acceptance.md#the-checks-after-windows-and-value-files)). Three causes have been fixed since: [rival recoveries](recovery-duel.md),
  [the watchdog's backlog](watchdog-backlog.md) and [early aborts beside a learner](contested-timeout.md). So has [the slow way back from a power cut](power-cut-with-slow-syncs.md), apart from [the syncs of a start](syncs-of-a-start.md#what-stays-open).
  Those very runs have not been repeated. In a smaller one, a ring of seven refused 680,000 requests as overload, and the keys of a killed coordinator could be read after 0.4 s.
- With 800 segments on eight nodes, comparing ranges took 42% of the CPU. The likely cause [is gone](watchdog-backlog.md), and in a profile of 808 segments on eight nodes, at 2,000 operations a second,
  comparing keys and ranges took 5%. That run had no wide transactions.
- On 400 nodes, a site was cut off at peak while 600 more nodes joined, and edits did not recover until the load stopped.
  The likely cause has been mended in the simulator, but the fix has not run at that size
  ([the run](../decisions/four-hundred-nodes.md#the-harder-days), [the fix](../decisions/fleet.md#a-listing-cut-to-pieces)).
  When 18 nodes joined 12 during such a cut, on four crowded cores, edits went on, but only 86% of the run's were on time.
- In 30 minutes of churn on 1,000 processes, 497 replicas were taken from nodes that were alive. This costs copying and
  no data ([the run](../decisions/thousand-nodes.md#thirty-minutes)). [One cause](evicted-alive.md) has been found and mended, but that run has not been repeated.
- In one of the trials with power cuts, a node did not come up again, and most calls waited 87 s for it. The trial's script
  very probably failed to start it, but a hang at start has not been ruled out
  ([the run](../decisions/acceptance.md#a-check-from-outside)). No hang was seen in 195 later restarts of a whole ring of five.
  Nor was one in 109 more, each of which followed two starts that were killed within 0.4 s. Every node took a write within 6 s, and no value was lost.
- After a restart of all nodes, most edits once failed throughout a run ([the run](../decisions/balancing.md#a-lost-node-on-separate-machines)). In 16 simulated restarts of twelve nodes, none failed after the first two seconds.
- Articles of 15 KB at 30,000 operations a second, and transactions of 100 keys at 590 a second, were 13% and 85% on time on
  25 nodes. Since then they have been measured only on small rings, at lower rates
  ([then](../decisions/peak.md#the-other-aims), [since](../decisions/large-and-wide.md)).
- Since the WAL has padded its writes, a ring at peak seems to write a tenth more, and one quiet pair of runs also showed 9% more
  CPU. The other pairs were too noisy to tell ([the runs](../decisions/garbled-writes.md)).
- All commits once stopped for 14 s on `ccdb26a`, on a shared machine, and no log was kept. On that commit, a stalled disk and starved cores have each [brought about such a stop](fourteen-seconds.md),
  which ended within a second of its cause. One hung member did not. Whether the original had either cause is not known.
- On `3e6c291` two segments stayed at four members for minutes without any load. That has not
  come back since wipes for a learner go first, but it was not traced. With 700 segments a node, the latest run was whole again 14 s after a pause, and 42 and 35 s after two deaths.
- Calls once stalled for 9 s while two runs of one disk were on opposite sides of a partition. No answer was wrong, and that run was not traced.
  [One schedule does that](two-runs-of-one-disk.md#a-partition-between-the-two-runs) for as long as the partition lasts, and has to. In seven partitions of real processes, no gap between answers was as long as a second.
- On crowded cores, one node of twelve refused or left unanswered 60 reads of one key in a row, after `torc recover` had said that all 2,316 segments served again (`73ef1f7f`).
  The errors were not recorded. A second run, on idle cores and a later commit, read everything within 4 s.
- Of five audits that shared six cores with other work, three ended because a node's `/health` still said "overloaded" 90 s after `freeze`, `unheard` or `twin-stays` (`1b1f19a5`). In a fourth, `large-lease` did not end in time.
  No answer was wrong. In similar runs the busiest thread waited for a core for 40 to 70% of the time. With 12%, the same faults passed. [Starved rings of a later commit](crowded-cores.md) recovered by themselves.
- In seed 297 at `8c08ee1c`, five groups had no majority for over 17 s while a killed member caught up. Its copies seem to have kept to their lowest pace although no client could be served.
- On 40 simulated nodes, `breaking-news` missed 327 and 753 operations of 170,000 at `c1593924`, against 256 and 358 at `26564efb`. It is no better without the combiner, and was not bisected.
- A follower once saved nothing for two minutes after all its first nodes had left. It used to forget nodes that it could not reach when they were listed, which gives that symptom and is mended. In 190 runs the old code did not fail again.
- A restore of 125 MiB right after `torc delete-range` took 82 s, and 8 s into a fresh range, on crowded cores. Replicas take the files row by row there, but used little processor time.
- `scripts/cost 25 85000` takes 20 s longer since the benchmark loads by files. The wait for the spread of the segments is suspected.
- Beside 400 wide watches at one gateway, a third of all requests were refused for a full window (`363cd6d6`). The ring shared three cores with other work, and the run was not repeated.
- Two of nine nodes had exited by the end of one run with pauses, cuts and kills (`c6bac7b9`). Their logs were not kept, and six further runs did not repeat it.
- Folders that 363cd6d6 left amid a flood of compressible bulk files served only after 60 s, and once not within 100 s, on crowded cores.

## From the last check of a record, at af2cc192

The machine was heavily overloaded.

- Two of 24 runs ended with a range that had no majority. In each, folders had been emptied or deleted, and two nodes had stopped on SIGTERM without a handover and kept their folders. The script did not start those again, as the manual asks.
  Status named them. It was not tried whether that would have brought the range back. In one of these runs the checker also could not match two refusals of atomic operations to a state.

## From the checks before 0.2.0

- In a ring without a spare, a member that sends but hears nothing held up the collection of tombstones for at least 150 s in the simulator.

## Wrong answers beside an unfinished load

On 400 machines the benchmark called 201 answers wrong, and [the unfinished load was blamed](../decisions/whole-site-on-three-cores.md). A model testing 3df282f5 then loaded nine nodes with 2,031,400 keys in bulk files, under 102 kills, wipes, pauses and cuts. Every acknowledged piece was whole and at its revision, and no refused piece appeared. So nothing suggests a loss, but that run itself can no longer be checked.
