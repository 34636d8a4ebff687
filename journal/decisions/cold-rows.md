# Reading cold rows on other threads

A row that was not in the cache used to be read on the node's only thread, so a slow disk held up its votes, its probes and its cached reads
as well. [Storage](../../docs/design/storage.md) describes what happens now.

| option | why it was not chosen |
|---|---|
| Make every read able to fail with "not yet" | About thirty places read the store, and many have marked a timestamp or taken a lock by then. Each would need a proof that it can be resumed. |
| Serve reads on other threads, from a snapshot | A read must see the locks and the cache as of one instant, and both belong to the node's thread. |
| Decline a request whose rows are cold, and load them for next time | With more data than memory, most reads are cold on all five replicas. |

We chose a dry run before the request is touched. The wait is then just a delay, which the protocol already has to bear, and a row that the dry run
overlooks costs time and nothing else. The price is that warm rows are looked up twice. On a replica of the tail, the dry runs took 6 to 9% of the
thread's time in two profiles, part of which the real reads would otherwise have spent on the processor's cache misses.

Two things could go wrong, and each has a test that fails without its guard. A load can be overtaken by a write, a checkpoint and an eviction
(`agrees_with_ordered_maps_when_loads_come_late`). A decision can overtake its own prepare (`a_decision_does_not_overtake_its_waiting_prepare`).

## Wrong guesses

- **A miss in our cache does not mean a read from the disk.** New keys and the empty end of a table miss all the time, and RocksDB answers those from its
  filters and indexes. The store now asks it first with disk reads forbidden.
- **Most of the blocking reads were not the clients'.** After the first version, four fifths of those that remained came from anti-entropy listing its own
  change index. That has a dry run now too.
- **A whole dry run of a copy's chunk was too dear.** It looks up the history of every row, and was repeated after each load. Now only its scan is run dry, so
  a copy still reads history on the node's thread.

The work is therefore not complete. Runs of `scripts/fail-under-load` still counted hundreds of thousands of blocking reads over 25 nodes, most likely from
copies. On separate machines, nodes also stalled once for up to 1.3 s soon after a restart, which was
[traced later](long-turns.md).
