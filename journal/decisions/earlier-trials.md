# Trials of earlier commits

These figures stood in the manual until the code had moved too far from the commits that they name. Nearly all are single runs on virtual machines, without donors' limits.

## When something fails

Two runs had 108 nodes on 36 machines at three sites, each node under its share of peak. Requests to the failing machine are left out. The target for one machine's fault is 99.9% over its minute, and 99% in
every second. For a lost site it is 99% in every 10 s. Each cell has the lowest share among those faults, and then the worst second, or the worst 10 s for a site.

| fault | `000d9c5` with `7b26283` | `266fbb1` |
|---|--:|--:|
| none | 99.93%, 99.4% | 99.88%, 99.3% |
| a disk of 100 operations a second | 99.93%, 99.01% | 99.82%, 98.2% |
| 5% of one machine's packets lost | 99.93%, 99.2% | 98.95%, 97.2% |
| a pause of 30 s | 99.95%, 99.3% | 99.29%, 97.2% |
| no power for 30 s | 99.93%, 98.8% | 99.62%, 98.1% |
| the central site cut off for two minutes | 99.24%, 93.4% | 98.32%, 94.3% |
| another site cut off | 99.85%, 99.1% | 99.43%, 96.2% |

The second run's hosts withheld four times as much CPU, which is the likely reason why it met no target. No answer was wrong in either.

## Other trials

The first five ran at three sites without churn, on 30 nodes under their share of peak (`5460ad3`) or 48 under all of peak's edits (`7b26283`). `scripts/scale` runs the trials of size, and describes them at its top.
`scripts/fleet/judge` judges a run on separate machines fault by fault.

| trial | result |
|---|---|
| One article has a quarter of all reads, and is edited without pause | 99.95% and 99.81% of reads on time at the worst site |
| The sequencer is paused, or killed | 99.97% and 99.95% over the minute |
| A plain put | 26, 27 and 47 ms at the three sites |
| The newest page, while its listing splits every 2 s | a p99 of 158 to 220 ms, where the aim is 150 |
| 1,000 watchers of recent changes | at least 99.57% of changes within 300 ms; other operations fall from 99.95% to 99.42 and 99.79% |
| 1,000 processes at 8,200 a second for 30 minutes, 49 killed (`91f867a`) | 99.959% on time |
| A lookup among 10,000 simulated nodes (`torc-sim lookups`) | 3.7 hops on average, 8 at most |
| A page at either end of a listing of 1,100 segments | mostly at most a quarter slower than in a listing of one, for up to twice the CPU |
| A node with 25 million keys | votes 2 s after a restart |
| One gateway on two cores, offered 20,000 a second | 91 to 97% on time; most edits are refused |
| An idle node with data, among 100 | 20 MB and 0.39% of a core |
