# The published rate of losing a range was too low

**Found** by a model reading the journal at 363cd6d6. The manual gave 0.05 losses of a whole range a year, but [the model](../decisions/pace-of-repair.md#the-model) had had three in 192 months, where that figure expects 0.8.

**Cause.** The table was older than [the wait for a newcomer](../decisions/cheap-copies.md#fewer-copies), which made half of all repairs take 378 s in place of 209. It had been checked then with a faster pace than the table's.

**Fix.** Every row was run again, with `--link-mbit 100` unless it says otherwise. All figures are times a year.

| row | months | calls, before | now | no full copy left, before | now | such losses seen |
|---|--:|--:|--:|--:|--:|--:|
| all crash | 96 | 0.8 | 0.94 ± 0.04 | 0.05 | 0.082 ± 0.013 | 0 |
| half restart | 8 | 0.6 | 0.65 ± 0.05 | under 0.002 | no near miss | 0 |
| most leave | 8 | 0.003 | 0.0035 ± 0.0007 | | no near miss | 0 |
| 50 Mbit/s | 8 | 1.1 | 1.2 ± 0.3 | 0.15 | 0.18 ± 0.08 | 0 |
| 25 Mbit/s | 8 | 28 | 30 ± 2 | 9 | 9.8 ± 0.6 | 11 |
| 20% an hour | 4 | 14 | 17 ± 2 | 4 | 4.6 ± 0.7 | 1 |
| seven replicas | 4 | under 0.002 | 0.0014 ± 0.0027 | | no near miss | 0 |

**The suspicion** was that sums of near misses are four times too low. In these runs they expect 8.7 losses, and 12 happened. That is within chance, and far from 35. Most of those were on the slowest links, though.

**Test.** None: the figures take 50 minutes of processor time.
