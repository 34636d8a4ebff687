# The coordinators of a gateway

## The problem

A gateway ended near 21,000 operations a second, however many cores it had. With the mix at 12,000 a second, its protocol thread took 47 µs an operation, its clients' thread 25 and its peers' thread 5.

## The options

- **More threads for gRPC and TLS around one coordinator.** They were not the limit. Even with the unpacking of values moved to them, the protocol thread would keep 30 µs, and end at 33,000 a second. This was not built alone.
- **Processes that share the client port.** The kernel would deal out the connections, so every process would be in use at any load, and each coordinator in use costs the replicas of a hot segment packets. A client with one connection would gain nothing. It was not built.
- **Further coordinators in the same process, chosen for each transaction.** This was built. The gateway keeps one identity, one client port, one memory budget and one set of metrics. A coordinator is added whenever one in use is busy for three quarters of a tenth of a second, and dropped after five calm seconds. The hash of the first key chooses among those in use, so readers of one key or page still share their work.

The first draft would have spread every transaction. But a watch reads a key to hear of compactions, and then asks the same node about them, and holds and leases do likewise. So only a client's own `Range`, `Put`, `DeleteRange` or `Txn` is spread, and those are promised to work at any node.

The flag is off by default, because each coordinator needs a port that nodes can dial.
