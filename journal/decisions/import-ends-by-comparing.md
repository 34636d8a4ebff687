# An import ends by comparing the ring with etcd

**The problem.** At 3df282f5, `torc import --from` succeeded if none of its steps had failed. A model found four ways in which it did so with a wrong result: [dropped keys](../bugs/import-dropped-moved-keys.md), [two wrong orders of a lock](../bugs/import-gave-locks-to-waiters.md) and [a restored etcd](../bugs/import-missed-a-restored-etcd.md). Each had a small fix, but nothing would have shown a fifth.

**What was chosen.** The command reads etcd at its last revision and the ring at the present, page by page, and compares keys, values, leases and the order of queues. It mends only the keys that have left an ended lease, and fails on any other difference. The other options were rejected by reasoning, and not built.

| option | why not |
|---|---|
| Comparing before the signal, while the clients still run | It would cost no downtime, but would not cover the last rounds, the revocation of leases, or a restore of etcd after it. |
| Comparing without the values | A restored etcd gives the same revisions to other values. |
| Mending every difference | A difference means that clients already use the ring, or that etcd has lost writes. In both cases mending destroys the only copy. |

**A first version** also failed on every key that only the ring had. The script of another bug wrote a probe to the ring during the import, as a health check would, and so had its whole move refused at the moment of the switch. Such a key must still be told from one that a restored etcd has lost. So the command remembers a hash of each key that it has taken from etcd, which needs up to about 20 bytes of memory. It only counts a key that is not among those and was created after it began.

**The cost.** With `--follow`, the comparison falls into the time in which the clients are stopped. With 100,000 keys of 2,000 bytes, and etcd, five nodes and the command on three cores of a crowded machine, the command took 8.2, 9.8 and 9.6 seconds from the signal to its exit, nearly all of it for the comparison. It used to take [about two](moving-from-etcd.md), whatever the size.

Without `--follow`, etcd must keep the copied revision for three passes instead of two. An import into an empty range now fails if a client of the ring changes one of the keys meanwhile, unless it has `--missing-only`.

**The test** is `it_fails_if_the_ring_is_not_like_etcd_in_the_end`.
