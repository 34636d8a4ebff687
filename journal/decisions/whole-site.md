# Tallgrass at its full size

## The questions

1. Does a bulk load, and then traffic, a restart, a repair, the audit and `torc verify`, work at 19 GB a node under donors' limits, and how long does each take?
   One machine's disk does not hold 15 such nodes. The answer sets the timetable of the third question.
2. Does a real power cut of every machine lose anything, if it falls inside a copy, a bulk load or `torc recover`? Only separate machines drop their unsynced writes. Three and a generator are enough.
3. With 40 million articles and 1.5 TB on 400 donors' machines, what share of peak is on time under churn, and while a site is lost? How long do the load and a repair take, and what causes the misses?
   A machine's disk holds one full node, so this takes 400.

## The answer

**The ring took 1.5 TB in a little over half an hour, and then had 49% of its traffic on time, and 3% of the edits.** None of 56.2 million operations had a wrong answer.
**The audit did not end**, so this run does not show that no edit was lost. It was still settling unanswered edits when the machines' time ran out.
`torc verify` found no difference in the 96 GiB that it had compared by then, which included 212 whole segments of 4,573.

This is one run of `7e4398f7` with an early form of `020f78a5`, built with thin link-time optimisation. Each of 399 machines had two cores and a donor's limits, with TLS and packets of 1,500 bytes. [A plot](whole-site.svg) shows the run.
Two billion keys with the site's sizes make only 1.1 TB. We kept its articles and gave each 62 revisions, which makes 2.7 billion keys. Larger articles would have changed the traffic.
Two machines vanished before the traffic. One generator of 18 was not ready in time, so 80,300 operations a second were offered. A node was killed every 90 s, and replaced by an empty one.

| | seconds | on time | worst 10 s | read | page | newest page | edit | at a, b, c |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| the first minute | 0–60 | 42.1% | 22.5% | 42.3% | 73.3% | 38.8% | 3.7% | 47, 43, 37% |
| **peak** | 60–420 | **49.1%** | 41.9% | 50.2% | 78.5% | 34.0% | 3.3% | 51, 51, 46% |
| the others, while site a is cut off | 433–548 | 45.7% | 15.8% | 46.2% | 75.6% | 38.0% | 6.5% | 46, 46% |
| it returns | 550–620 | 34.9% | 19.1% | 34.7% | 68.7% | 22.3% | 2.7% | 37, 35, 33% |
| packets of 9,000 bytes | 635–700 | 47.5% | 45.5% | 48.5% | 78.2% | 28.5% | 3.2% | 51, 43, 48% |

Fifteen minutes of peak and the other days were planned. The ring stood unattended for 26 minutes around the load's end, and that used up their time.

| at peak | cores | Mbit/s received | sent | reads of the disk a second |
|---|--:|--:|--:|--:|
| the median node | 0.37 | 12 | 21 | 52 |
| the 99th percentile | 0.76 | 31 | 45 | 885 |
| the tail's replicas | 0.49 to 0.54 | 18 to 22 | 17 to 26 | |
| the 27 nodes that were sequencer in turn, over all six minutes | 0.30 to 0.46 | 9 to 25 | 17 to 42 | |

That is 1,900 µs for each operation offered. Only 1,070 edits a second committed. Nodes held 20.6 GB in 13 GB of disk, and none had over 1.6 GB resident.

## Why it missed

`read/peer_overloaded` was 52% of the misses, and `refused/window_full` 26%. No experiment separated the causes below.

1. **A bulk load spreads bytes, and not work.** Articles are a twelfth of the bytes and get 85% of the operations. A tenth of the nodes held 55% of their seats: one had 59, the median 2, and 96 nodes none.
   The likely reason is that a presplit gives away runs of neighbouring segments. The busiest disks were at their limit while the median idled. Six minutes later the share was still 53%.
   On 15 nodes the spread was only 1 to 9 seats, which is why no smaller run showed it.
2. **The machines were uneven.** Hosts withheld 0.2 of the two cores at the median, and over 0.6 from 53 machines. Requests to those had 28% on time, and to the 70 steadiest 59%. The tunnels and our sampling took another 0.6 of a core.
   A ping within a site took 4 ms at the median and 108 at the 99th percentile. The tail's replicas waited for a core for half of the time.
3. **Copies never stopped.** They moved 310 MB/s. Segments with a thin voter grew from 15 to about 110 in six minutes, so repairs lagged about two deaths behind. No single repair was timed.
   After the site's return there were 339 within 65 s, and 240 a minute later.

## The load

Every machine made its share and sent it to its own node, with six pieces in flight. A fifth of the shares had begun after 100 s.
Under donors' limits the replicas took **5.3 GB/s, or 13 MB/s a node, which makes 24 minutes** against a roofline of 15.5. Links were 70% used, and nodes took 0.37 of a core.
After 11 minutes we raised the links to 200 Mbit/s and the packets to 9,000 bytes, which gave 7.8 GB/s. Half of the shares had ended after 20 minutes, nine tenths after 25, and all but two after 34.
Those two were on sick nodes, and were finished through gateways on other machines by minute 41. Hosts' weakness thus sets the end: some healthy machines' pieces took the 40 s for which a coordinator waits for every member.
66 live nodes lost a seat to eviction, and ten fell sick. By mistake most shares were started again for six minutes just before the traffic. They found their pieces written.

## The trial on 15 machines

They held 1.5 million articles. At first, shares of 65 MB on three machines took 42 to 93 s, which `f2899b7f` mended. The load then ran at 13 MB/s a node for 12 minutes, and ended after 25, without caps.
It showed three faults, each since worked on and none measured again at this size:

- Without caps, a starved node's thread stood for 5 to 7 s behind its disk, and it lost all its seats (`020f78a5`).
- Without clients, a node that had the best pings of all called its packets late, fell sick and gave away 19 GB (`e32d00db`).
- That node's thread then stood for 50 s while the dropped rows were read (`5d23560b`).

`torc verify --parallel 12` compared 38 GiB of 52 in ten minutes without a difference, and was stopped. All nodes were killed at once, and served again after 11 s, at `7e4398f7`.
Three nodes were still refilling, and three hosts withheld a whole core, so no row is calm. None of 797,918 operations had a wrong answer. One share's sampled audit ended, and was clean; the other two were cut short.

| with donors' limits | seconds | on time | at a, b, c | [before](fifteen-full-nodes.md) |
|---|--:|--:|---|--:|
| their share of peak | 20–80 | 80.0% | 97, 75, 68% | 99.15%, in large packets |
| a node of 21 GB is killed | 80–185 | 66.4% | 83, 60, 56% | 89 to 92% |
| and disks of 300 operations a second | 190–250 | 58.3% | 81, 58, 36% | 45.8%, without a repair |

Why the first two are worse than before was not found. Machines, data and code all differed.

## Power cuts

Nine nodes on three machines lost their power together, and with it their unsynced writes.

| code | cuts | result |
|---|---|---|
| before `f2899b7f` | four inside copies, under edits | Inconclusive: the generator knew only one machine, whose nodes fell sick, so its audit could not run. A fresh audit, which knows only the edits in recent changes, and `torc verify` were clean. |
| the same | five inside a bulk load, without edits | The audit of 1.3 million keys and `torc verify` were clean. |
| the same | one under edits, and `torc recover` without two nodes | Both clean. |
| `9a99e102` | two inside a recovery | Void. Our script had cut the load short, and the same ninth of the articles was missing before the first cut. |
| `7e4398f7` | three under edits, one as a recovery began its new era | Both clean. |
| `ddee187f` | nine under edits and beside a bulk load: three before its first piece, three aimed at copies (two confirmed inside), one that left two nodes down, one inside a recovery's pause and one at its end. A tenth came afterwards. | The edits' audit and `torc verify` were clean. |

In that last run **the load gave up at 20%**. It finished no piece in its first 125 s, and hardly any after the recovery, even once the edits had ended. That was not traced, and its values were not audited.
`torc verify` counted exactly the edits' 283,027 keys and the load's 271,022 acknowledged ones.

We later repeated that with nine processes on one machine, which were all killed five or seven times and started as after a power cut, the last time without two, and then recovered. All five loads ended, and their audits were clean.
In the one run whose log we read closely, early cuts kept the load from beginning at all, which may explain the first 125 s. The stall after the recovery did not come back. [Slow syncs used to stop every file](../bugs/loads-onto-slow-disks.md), but whether that was its cause is not known.

## Wrong guesses

- That `--audit-percent` made the audit small. It listed every key first, and kept each stretch with an edit, which soon is all of them. It now samples articles, and reads every edited body.
- That four minutes would do for the audit. It edits once more every article whose edit was refused, and an overloaded ring leaves very many.
- That a slow share should send through other nodes. Its connections yielded to jitter, and fell to 1.2 Mbit/s.
- That smaller packets caused the misses. Larger ones changed nothing.
