# A gateway shares the newest page among its own clients

## The problem

A [shared page](shared-pages.md) passes the collecting replica and its neighbour, besides the sequencer and a majority. Neither of those two has a stand-in within the page's 200 ms, so their stalls made it the operation that was late most often. A gateway is steady, and has hundreds of such callers a second itself.

## What was built

A gateway puts its own clients into the same `PageQueue` that a replica uses, and reads each batch itself. A batch is closed before its read begins, so every client gets a read that began after it asked. The planted bug `JoinSharedReadLate` breaks that rule in this path too, and `a_gateway_that_lets_a_client_join_a_read_late_is_found_out` shows that the checker notices.

The first trial let every gateway do so, once in 40 ms. But the manual advises a gateway beside each application, and a hundred of them would ask the tail about as often as if nothing were shared. Only the replica that a site's callers ask knows their number. So it answers `ShareAtGateway` while at most five gateways have asked it in ten seconds, and that permit lasts for five. The gateways lengthen their gathering by their number, so that a site reads at most a third more often than its replica did.

A rule by the gateway's own rate of callers would need no message, and was rejected unbuilt. A threshold that bounds the reads at peak is never reached in a small ring.

## What it gains

Each is one run of `torc-sim days calm --nodes 24 --links 100 --real-cpu --gateways 4 --mix read=100,page=100,recent=2000,edit=400` for 15 s, with five asked for point reads, and windows that close only for a standing queue. The noise is [the first fit](noisy-days.md), twice which is about today's.

| late newest pages, of 30,000 | twice that noise | three times | the mean node's Mbit/s |
|---|--:|--:|--:|
| the replica collects | 794 | 3,744 | 18.1, 19.3 |
| **the gateway collects** | 63 | 650 | 14.5, 14.6 |
| and the sequencer forwards its read to all five | 65 | 760 | 15.4, 14.8 |

So four members are still asked. A first set of runs showed next to no gain, because a mistake in the trial gave them the day's usual mix, with 70 newest pages a second.

## A later read answers earlier callers

With today's noise, 36 nodes and `--mix read=100,page=100,recent=2000,edit=1500` for 8 s, one shared read in fifteen needed a second round, of about 55 ms. Those were most of the slowest. The next batch's read often ends sooner, and began after the earlier callers had come, so it now answers them too. That sends no packet.

| late newest pages, of 16,000 | seed 0 | seed 1 |
|---|--:|--:|
| before | 67 | 52 |
| **a later read answers too** | 274, with a takeover of the sequencer | 7 |
| gathering for 28 ms, and not 42 | | 75 |
| both | 29 | |

Shorter gathering costs the tail's replicas a third more bytes, and was not kept.

## At the tail's full load

**Newest pages still miss there.** On 96 nodes with `--gateways 4 --mix read=3000,page=500,recent=2000,edit=4000`, only 91 to 96% of them were on time, before the change above. That ring had four seconds of warm-up, and split 115 times in the six that were measured. The cause was not traced.

The same scene was run without bundling relays, by counting no more than 100 packets a second of any one peer. The tail's replicas then received about 8,500 packets a second and not 6,000 to 8,400. 1,093 operations missed and not 903, with a takeover of the sequencer among the causes. So no gain was shown, and the relays stay as they were. The trial is "Use no relays for the packets of a few gateways", on the branch `reads`.

None of this has run on real processes.
