# Collectors for many gateways

## The problem

Behind 72 real gateways, newest pages took 160 ms at the median, where about 60 are possible. With more than five gateways at a site, each call went to a replica of the tail, which [collected it](shared-pages.md) and had a neighbour read. So a page waited twice for the ring's busiest nodes, and that replica got 667 packets a second for it.

## The options

- *Let every gateway [read for itself](gateways-share-pages.md).* Each has 28 callers a second, so next to nothing would be shared. Not built.
- *Let five gateways collect for the others.* The ring gives a gateway no job. Not built.
- *The replica refers gateways to three neighbours, which collect and read.* Chosen. It is the path that a gateway already had, with another node in it, and takes one machine out of the way. A referral is renewed beside a call, so no caller waits for that. A collector that is overloaded deals its batches out as a replica does.

## What it gains

These are the operations missed, of about 15,600, in `torc-sim days calm --nodes 36 --links 100 --real-cpu --gateways 12 --seconds 6 --warm-up 8 --churn 0 --mix recent=2000,edit=600`. Nearly all are newest pages. The last row has some unrelated later commits too.

| | seed 0 | 1 | 2 | 3 | reads at the tail a second | p50 at the three sites, ms |
|---|--:|--:|--:|--:|--:|--:|
| the replica collects | 232 | 291 | 437 | 149 | 225 | 84, 90, 106 |
| collectors gather for 2.25 times as long as it did | 435 | 61 | 65 | 145 | 385 | 83, 89, 109 |
| **for three times as long** | 63 | 236 | 93 | 174 | 305 | 89, 97, 115 |

That tail is not busy, so the gain is only that of one machine fewer that may stall, and it varies more than it is large. The price is 7 ms at the median, and a third more reads at the tail.

With the middle row's rule, two scenes of bare appends had a busy tail. Each is one run of 30 nodes, 36 gateways and 20,000 pages.

| | p99 before | after | later than 200 ms before | after |
|---|--:|--:|--:|--:|
| 3,000 appends offered, where 1,900 are borne | 160 ms | 137 ms | 49 | 10 |
| 1,200 appends, with noise | 311 ms | 175 ms | 689 | 53 |

**Newest pages still miss 99.9%,** and none of this has run on real machines.

## A wrong guess

The replica first chose its three anew for each referral, by their ids. Every passing overload then changed the set, and the gateways were spread over more collectors than they knew. It now keeps them while they are fit. That alone did not lower the number of reads.
