# The coordinators of a gateway

## The problem

A gateway ended near 21,000 operations a second, however many cores it had. With the mix at 12,000 a second, its protocol thread took 47 µs an operation, its clients' thread 25 and its peers' thread 5.

## The options

- **More threads for gRPC and TLS around one coordinator.** They were not the limit. Even with the unpacking of values moved to them, the protocol thread would keep 30 µs, and end at 33,000 a second. This was not built alone.
- **Processes that share the client port.** The kernel would deal out the connections, so every process would be in use at any load, and each coordinator in use costs the replicas of a hot segment packets. A client with one connection would gain nothing. It was not built.
- **Further coordinators in the same process, chosen for each transaction.** This was built. The gateway keeps one identity, one client port, one memory budget and one set of metrics. A coordinator is added whenever one in use is busy for three quarters of a tenth of a second, and dropped after five calm seconds. The hash of the first key chooses among those in use, so readers of one key or page still share their work.

The first draft would have spread every transaction. But a watch reads a key to hear of compactions, and then asks the same node about them, and holds and leases do likewise. So only a client's own `Range`, `Put`, `DeleteRange` or `Txn` is spread, and those are promised to work at any node.

The flag is off by default, because each coordinator needs a port that nodes can dial.

## Measured

These are single runs of six seconds at `1c826189`, with `GATEWAYS=1 COORDINATORS=6 ARTICLES=100000 scripts/cost 16 RATE...`. The gateway, 16 nodes and the generator shared 32 cores, without TLS. Every audit was clean.

| offered a second | coordinators at most | on time | µs at the gateway | µs at the nodes | median read, ms |
|--:|--:|--:|--:|--:|--:|
| 20,000 | 1 | 100% | 71 | 320 | 28.9 |
| 50,000 | 1 | 28.1% | 113 | 65 | |
| 10,000 | 6 | 100% | 316 | 718 | 1.8 |
| 50,000 | 6 | 99.94% | 152 | 282 | 6.5 |
| 80,000 | 6 | 96.7% | 101 | 170 | 26.3 |
| 100,000 | 6 | 78.4% | 92 | 135 | 66.8 |

**The goal of 100,000 on eight cores is missed.** It allows 80 µs an operation, and the gateway took 92. That run does not show whether the gateway or the 16 nodes ended it, since those took 13.5 cores, and their hot segment's replicas were probably full. The rows in which many were refused understate the cost.

At light load the gateway is dear, because its threads [no longer rest](fewer-waits.md) until requests pile up, and each wake-up carries one request. Fewer threads for connections at light load, and unpacking values on those threads, have not been tried.
