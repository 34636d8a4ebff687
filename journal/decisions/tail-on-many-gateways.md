# The tail behind many gateways

## The questions

[At full size](whole-site-again.md) the tail committed 2,000 of 5,000 edits a second, and then collapsed. One machine cannot run 72 gateways and the nodes that 5,000 edits need without starving them all, and its packets are cheap.

1. Does the collapse come back with 72 gateways and little data, and what holds the ring in it?
2. Where does a tail replica's time go on such machines?
3. How much of the loss came from pinning each node to the core that its machine's tunnel also uses?

5,000 edits a second need about 70 nodes on these machines, so the cluster has 72 nodes and 72 gateways.

## The first run

This is `b6b94c87` with 2 million articles, 2 GB and 60 seats a node, donors' caps, no churn, and 4,000 reads, 500 pages, 2,000 newest pages and 5,000 edits a second. A node had one core's time on either of its machine's two cores, and was pinned to one from second 100 on. A gateway shared one core with its generator. A quarter of the nodes' hosts withheld over half a core.

| | on time | read | page | newest page | edit | commits a second | floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| not pinned | 62.2% | 88.0% | 93.5% | 69.0% | 35.7% | 2,100 to 2,450 | 99.6% |
| pinned | 44.7% | 88.1% | 93.3% | 14.1% | 17.4% | 2,800 to 3,850 | 99.5% |

- **The collapse did not come** in 200 s. The simulator showed it meanwhile.
- **The tail was not full when it refused half of the edits.** Its threads ran for 42 to 58% of the time, and later committed 3,850 a second at 55 to 66%, with longer queues. It received 1.7 KB for each edit, of which the entry is a tenth.
- **Pinning did nothing to the reads.** The second row also has longer queues at the tail, whose nodes had shed seats by then, so it does not show what pinning alone does there.
- **Every read was 15 ms late from the start.** At the central site hardly any took under 35 ms, where two thirds of the ideal reads took under 25.

### Gateways that took themselves for one of hundreds

[Between sites a thread does not rest](no-rests-between-sites.md), unless it has over 64 peers, gets under an eighth of a core, and waits for it. That was meant for hundreds of nodes on one machine. A gateway's protocol thread ran for 4% of the time and waited for 5%, behind its own port threads and the tunnel, so it rested for up to 15 ms in each turn. No smaller ring has so many peers, and the test bench's gateways have none either.

The ratio of waiting to running cannot tell the two cases apart, since a thread that runs briefly has a high ratio anywhere. The wait for each turn on the core can, so a rest between sites now also needs that to be over 1.5 ms. Its effect on hundreds of nodes on one machine was not measured.

## The second run

This is a trial merge, which is not in the history, of the fixes for [the collapse](../bugs/tail-that-stayed-down.md), [starved machines](starved-machines.md), [paced commits](paced-commits.md) and the tail's hosts, on other machines of the same sizes. Their processors were older, and the gateways' stalled for a tenth of the time, so the two runs cannot be compared closely. A minute of the ordinary mix, at these nodes' share of peak, came first.

| | on time | read | page | newest page | edit | commits a second | floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| the ordinary mix, 15,300 a second | 92.8% | 92.8% | 96.0% | 89.3% | 89.1% | 900 | 99.6% |
| the tail's scene | 45.7% | 89.4% | 94.6% | 16.7% | 17.3% | 2,800 to 3,200 | 99.6% |

The reads' 15 ms were gone, but three starved gateways and some nodes still rested. So a machine of under eight cores now never does between sites.

**The machines were full, and torc was a third of their load.** Their network is a tunnel that takes about 100 µs for each IP packet, at a higher priority than torc. The median node used 0.35 of a core and its machine 1.12 of two. A tail replica's machine used 1.5 and lost 0.3 to its host, so its thread ran for 38% and waited for 52%. A donor's machine has no such tunnel.

4. What is left when the tunnel has a core of its own? The third run gives a node's machine three cores, of which torc still gets one core's time, and a gateway's two.

## The third run

It had the second run's binary, and 10 revisions an article in place of 20. The machines were others again, with newer processors.

| | on time | read | page | newest page | edit | commits a second | floor |
|---|--:|--:|--:|--:|--:|--:|--:|
| the ordinary mix, 15,300 a second for 90 s | **99.91%** | 99.90% | 99.99% | 99.78% | 99.98% | 900 | 99.99% |
| the tail's scene, for 90 s | 99.11% | 99.96% | 99.91% | 95.5% | **99.78%** | **5,000** | 100% |

**The tail bore all of peak's edits from 72 gateways, and none was refused.** Its replicas' threads used about two thirds of a core. The median read took 25 ms, where the ideal one took 22. What was left was the newest page, whose slowest hundredth took over 300 ms.

So most of the first two runs' misses came from machines that could not give torc the core that a donor gives it. The old binary was not run on these machines, so this does not say how much the changes gained. Nor can the third core be told apart from the newer processors.
