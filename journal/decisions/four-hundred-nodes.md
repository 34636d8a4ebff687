# The runs on 400 nodes at three sites

**99.80% of peak was on time, so the target of 99.9% is missed.** That is over 15 minutes, with nodes killed at 10% an hour and
wrong suspicion on. The aim was 20 minutes; the machines' time ran out. **No answer was wrong** in 95.6 million operations, and
**no edit was lost** as far as the audit got: it was clean for six of the nine clients, and about 85% done for the other three when
the machines had to go. A site cut off while 600 nodes joined was more than the ring could take, and showed a defect. That has since been mended in the simulator, but the fix has not run at this size.

Every figure is from one run. [The benchmark](../../docs/performance.md#the-benchmark) explains the workload and the checks, and
[another entry](fleet.md) the steps that led here.

## The set-up

| | |
|---|---|
| nodes | 400, three or four to a machine; TLS, five replicas, real syncs, the balancer on, `--suspect-rate 0.005` |
| machines | 130 virtual ones of 4 cores and 16 GiB (Linux, x86-64), and 9 of 3 cores for the clients |
| sites | three about equal ones; round trips a–b 20 ms, a–c 40 ms, b–c 60 ms; packets of up to 60,000 bytes |
| data | 3.4 million articles: about 20 million keys and 17 GB at the start, 32 million keys at the end |
| load | peak, 85,000 operations a second, from all sites, on one listing of recent changes |
| commit | `62c5c93`, the release build |

The machines share their hosts, and their speed varies by up to a factor of two. Their network is a tunnel that runs on their
own cores: the median machine was 75% busy, and torc's share of that was 10 points. Two more machines had a broken network. They were
removed after the load, and their six nodes started anew elsewhere, 45 s before the measurement.

## Fifteen minutes at peak

![The share on time and the latencies, with every kill marked](fleet.png)

Seven nodes were killed and replaced with empty disks. The kills come at random, and ten were to be expected. None hit the tail of recent changes.

| | on time | misses a second | p50 / p99 / p99.9, ms | the limit |
|---|--:|--:|---|--:|
| read | 99.888% | 81 | 26 / 51 / 95 | 90 |
| page | 99.566% | 26 | 43 / 167 / 247 | 200 |
| newest page | 97.103% | 58 | 103 / 287 / 463 | 200 |
| edit | 99.942% | 3 | 107 / 183 / 319 | 350 |
| **all** | **99.803%** | 168, of 85 allowed | | |

All but 61 of the misses were late answers. The worst second had 98.1%. The first three minutes, before any kill and before the listing's
first split, had 99.903%. Server CPU was 615 µs an operation, and 0.008% of the edits lost to another. The longest stalls were
only recorded for the whole run, cut included: 25 s for reads and pages, 26 s for edits and 64 s for the newest page. Repair times were not recorded.

## The harder days

They followed on the same ring, and are far shorter than was meant.

![The same for the harder days](fleet-harder.png)

| seconds | | on time | read | page | newest page | edit |
|---|---|--:|--:|--:|--:|--:|
| 900–930 | one article with 10% of all reads | 99.69% | 99.74% | 99.59% | 97.86% | 99.94% |
| 930–980 | ten times the churn: 8 nodes killed | 99.24% | 99.47% | 99.09% | 89.51% | 99.94% |
| 980–1,069 | after that | 99.65% | 99.85% | 99.45% | 92.74% | 99.74% |
| 1,070–1,075 | site a cut off; at the other two | 62.1% | 58.7% | 80.3% | 36.1% | 99.2% |
| 1,075–1,095 | and 600 nodes join; at the other two | 55.4% | 56.9% | 62.4% | 8.6% | 43.0% |
| 1,095–1,110 | site a back, 999 nodes | 33.4% | 35.8% | 43.8% | 0% | 0% |
| 1,110–1,125 | the same | 74.8% | 82.6% | 69.3% | 0% | 0.7% |
| 0–1,125 | the whole run | 97.17% | 97.41% | 97.15% | 91.89% | 95.86% |

**The last four rows are two hard days at once.** The cut was meant to be over before the nodes joined, and came 80 s late by a slip in
running the trial. So neither a cut on 400 nodes nor 1,000 nodes at peak was measured alone. In the five seconds that the cut had to itself,
nothing was refused and edits went on, but four reads in ten were late: a majority was then 60 ms away, of the 90 allowed.

**The defect.** Edits did not come back after the heal until the load stopped, 30 s later. By then the listing of recent changes lay in 115 segments
instead of 13, many of them nearly empty. Most likely edits that are seconds late spread over so many keys that the balancer no longer sees a tail, and splits
it for its work. Writers then take their stamps from several segments, readers have to fence them, and edits get later still. Idle, the ring was
whole again within 15 s, and the audit ran on its 999 nodes. The simulator has since shown that late edits do have the listing split, and the balancer
[now keeps it whole](fleet.md#a-listing-cut-to-pieces). **That fix was not run again on 400 nodes.**

**A machine of the tail lost power** only as the load ended, by the same slip. So that and the cut were run again on 18 nodes, at 6,000 operations a
second with the same commit. The audit of that run was clean.

| on 18 nodes | on time |
|---|---|
| a machine with a replica of the tail loses power, and is started again 5 s later | 96.3% for 10 s, then 99.98% |
| site a cut off for 25 s; at the other two | 96 to 98% of the reads for 15 s, while replicas were made anew; then over 99.7% |
| site a back | 92.4% for 3 s, then 99.93% |

## Capacity by size

Three nodes to a machine, and about 8,400 articles to a node. Every step has its share of edits and newest pages on the one listing. On the
small rings a step lasted 15 s, and their commits are from the hour before `62c5c93`, without the later work on commits.

| nodes | cores | on time, by operations a second | holds 99.9% up to about |
|--:|--:|---|--:|
| 18 | 18 | 4,000: 99.99%; 6,000: 99.95%; 8,000: 99.84%; 10,000: 99.95%; 12,000: 99.85% | 6,000 to 10,000 |
| 54 | 54 | 12,000: 99.94%; 16,000: 99.97%; 20,000: 99.12%; 24,000: 98.33% | 16,000 |
| 400 | 520 | 85,000: 99.90% for three minutes without kills, 99.80% with them | 85,000, barely, on a calm ring |

With `120797b`, on machines of 4 cores, 36 nodes held 15,000 or more and 108 held 35,000 or more. So capacity grows with machines, but a node carries less
in a larger ring: from 330 or more operations a second to 210. Fewer messages share a packet there, and these machines' networks begin to queue at about 3,000
packets a second for each core.

## Between sites

On the 400 nodes at peak, over the fifteen minutes; p50 / p99 in ms.

| client at | round trip to a majority | read | whole edit | newest page | on time |
|---|--:|--:|--:|--:|--:|
| a | 20 | 24 / 37 | 99 / 151 | 99 / 247 | 99.857% |
| b | 20 | 24 / 35 | 103 / 159 | 95 / 271 | 99.803% |
| c | 40 | 45 / 55 | 159 / 191 | 123 / 287 | 99.748% |

A warm read takes one round trip to the nearest majority. A commit was not timed apart from the read before it; by subtracting the median read, its
p99 is 127, 135 and 146 ms, within the aim of 150. The newest page meets that aim at the median, and misses it at p99.

## What limits it next

1. **Late reads**, one in 900, are half of the misses. They rise around kills and moves. Their cause was not traced.
2. **The newest page's slowest replica.** A snapshot asks every segment of the listing, and its past grew to 12 of them. The page's p99 was 191 ms
   before the first split and 287 over the whole run. Each split of the tail also makes some seconds late.
3. **The tail under overload**, as above.
4. **The tail's five replicas.** No number of machines shares out their work. They use about a third of a core at peak, so one thread ends at
   perhaps 12,000 edits a second.
5. **Packets.** Peak is 1.08 million a second, 13 for an operation, since on 400 nodes few messages share one.

Since this run, [one node's hiccup](hiccups.md) reaches far fewer newest pages and somewhat fewer reads, in the simulator and on nine nodes. **It has not been measured on 400.**

## Two billion keys on 400 machines

Worked out from the costs above, not run. The data would be 87 times as large, and the traffic the same. Disk, memory and syncs were
measured in the first run, below.

| for each machine | measured | with 1.5 TB |
|---|---|---|
| disk | 1.0 times the replicas' bytes at rest, up to 1.8 times under edits | 19 GB of replicas, so 20 to 35 GB |
| memory | 0.55 to 0.93 GB, mostly caches of a fixed size | the same: [25 million keys](full-size.md) took 0.93 GB at most |
| reads from disk | next to none: the data fitted in memory | up to 200 articles and 15 to 45 pages a second, so an SSD |
| syncs | 200 a second | the same |
| CPU | 0.13 of a core; 0.35 at the tail | more, by the cache misses |
| traffic between nodes | 2.4 MB and 2,700 packets a second each way; a replica of the tail sends about 10 MB | the same: 20 Mbit/s, and 80 at the tail |
| repair | | 40 machines an hour are 750 GB, or 4 Mbit/s each way; twice that with filling their replacements |

## The first run, which went badly

On `1f535fd` and 132 such machines, **97.06%** were on time over 1,000 s, with 13 nodes killed. Server CPU was 1,005 µs an operation. No answer was wrong, and
the eight of nine audits that finished were clean; the figures are those eight clients'.

![The first run](fleet-first.png)

| seconds | what happened | on time | read | page | newest page | edit |
|---|---|--:|--:|--:|--:|--:|
| **0–1,000** | **13 nodes killed, and replaced with empty disks** | **97.06%** | 99.80% | 88.97% | 20.14% | 98.07% |
| 0–35 | of that, the tail has five voters | 99.44% | 99.91% | 97.13% | 87.79% | 99.98% |
| 40–600 | it has four | 97.82% | 99.81% | 95.12% | 29.41% | 99.84% |
| 610–1,000 | it has three, one at each site | 95.72% | 99.79% | 79.25% | 0% | 95.31% |
| 1,000–1,080 | ten times the churn: 6 more killed | 95.43% | 99.65% | 78.69% | 0% | 93.05% |
| 1,118–1,158 | site a cut off, with its clients | 26.6% | 28.6% | 33.0% | 0% | 1.0% |
| 1,160–1,200 | site a back | 53.6% | 59.0% | 50.1% | 0% | 0% |
| 0–1,200 | all of it | 92.96% | 95.91% | 84.66% | 16.79% | 90.91% |

Two replicas of the tail died, and their successors never caught up: a newcomer fetched 256 commit records in a round trip, while the tail opened 5,000 a
second. The cut then took the tail's majority. Waiting edits crowded out the reads, and the ring did not recover until the load stopped.
[Another entry](fleet.md) has what was done about both. When all 400 nodes were killed at once, idle, and started again, every segment had its majority some 20 s later.

## Other runs that went badly

- **400 nodes on 60 machines** of six cores. Reads and edits alone, at 77,000 a second, were 79 to 94% on time, by client. The
  network's queues were the cause, which is why the later runs have about 130 machines.
- **A full-speed import into a new ring** of 400 overloaded its founders, and gave up at 62%. Begin gently, as below: 3.4 million articles then take 85 s.
  Since then 54 nodes have taken 390 batches in flight from the start, but 400 have not been tried again.
- **A first attempt at the twenty minutes** was stopped after 165 s at 97.2%, by killing every node. The tail had lost a replica
  75 s before, and its successor had not caught up, so it needed `torc recover`. A minute after that it did not serve yet, most
  likely for the first run's defect, and the ring was loaded afresh.

## Running it

Any Linux machines with ssh will do; `tc netem` can add the distances. [Security](../../docs/use/security.md) explains the certificates.

```
torc authority create && torc authority invite m{1..132} && torc authority certify bench --role admin

# Once, on the first machine; stop it with Ctrl-C when it listens.
torc node --found --data ring/0 --client $IP:7000 --listen $IP:7001 --site a --host m1 --invitation m1.invitation
# On every machine:
scripts/fleet/machine ring start $IP 3 --site $SITE --host $NAME --invitation $NAME.invitation \
    --suspect-rate 0.005 --join $FIRST_IP:7001

# On client I of 9, with TORC_CACERT, TORC_CERT and TORC_KEY set:
scripts/fleet/endpoints 3 $IPS_AT_THIS_SITE > near
bench="torc bench --data-set d --seed 1 --articles 3400000 --share $I/9 --endpoints-file near"
timeout 14 $bench --phases load --bulk-requests 1; timeout 14 $bench --phases load --bulk-requests 4
$bench --phases load --bulk-requests 32
# When all nine have loaded:
$bench --phases traffic,audit --rate 85000 --threads 2 --bulk-requests 96 --start-at $START --warm-up 30 \
    --duration 1125 --hot-reads 0.1 --hot-between 900 930 --json $I.json

# On every machine, when the warm-up ends:
scripts/fleet/machine ring churn 10 900 >> faults; sleep 30; scripts/fleet/machine ring churn 100 50 >> faults
# To grow to 1,000, run `machine ring start` again with a count of 7 or 8. To cut a site off, drop its packets with nftables.

# With all reports and faults in one place:
torc bench --merge ?.json --json all.json
scripts/fleet/plot all.json all.png --faults faults     # --seconds 0 900 for a part
```
