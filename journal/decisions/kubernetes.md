# Kubernetes

## The problem

The README ruled Kubernetes out. A model that tried version 1.34.3 on torc at 5a8072a8 found no missing call, and one failure. After 2,800 configmaps of 100 KB, a restarted apiserver never filled its cache.
It reads 10,000 objects a page, and torc refused any answer over 256 MiB, advising the client to use the limit that it had already given.

## Shorter pages

| option | outcome |
|---|---|
| Raise the limit of an answer | A node has 2 GiB, and the failure only moves. |
| Let the protocol end a page at a number of bytes | It is the right place, since nothing would be read twice. It changes what replicas and snapshots do, and was not tried. |
| Read every large page in pieces from the start | Each ordinary page of small values would take several round trips. |
| **Read a refused page again with a lower limit** | It costs ordinary reads nothing, and lies outside the protocol. |

The limit falls to an eighth each time. By arithmetic, a page of 10,000 objects of 1 MB is then refused twice and gives 157 objects, where halving would be refused six times, each after a read of 256 MiB.
All attempts share the call's deadline. So on a slow link such a page times out instead, which the manual says, and only the second option would mend.

Only a lone `Range` in key order without filters is shortened. With another order or a filter, the whole range is read whatever the limit, and the client could not go on after the last key.
In a `Txn`, it would be open which read to shorten. The answer's `count` has to exceed its keys as well, because the apiserver goes by that and not by `more`.

## The version stays 3.4.23

From etcd 3.4.31 on, the apiserver answers consistent lists from its cache, once that has reached the revision of one small read. The same model tried a binary that said 3.5.23. Between distant sites, 23 of 14,400 such reads had a lower revision
than a write that was already acknowledged, so a list could be stale. The test of the cluster fails if the apiserver turns that feature on.

## What the tests cover

One test schedules 20 pods, rolls them out and deletes them, while three of seven nodes and the gateway are killed. Meanwhile every list must show each configmap that was created before it, and a watch must give each once and in order.
The other restarts an apiserver over 273 configmaps of 1 MB.

## A cluster of 20 GB

A model ran `scripts/kubernetes --fill-gb 20` once, with torc at aec575ef and Kubernetes 1.34. Five nodes, a gateway, the apiserver and the clients shared five cores with other work, so the times say nothing of torc's speed.

| what | seen |
|---|---|
| Creating 200,000 configmaps of 100 KB, from 32 writers | No call had to be repeated. It took 12 minutes. |
| The ring afterwards | 51 segments, and 18.7 GiB on each of the five nodes. The status was "All is well". |
| Disk | 2.7 GiB a node. The values are made-up manifests of pods with random names, ids and digests, and shrank sevenfold. That was not compared with a real cluster's. |
| Memory, sampled every ten seconds | At most 1,164 MiB for a node, 190 MiB for the gateway, and 5.6 GiB for the apiserver, which had `GOGC=800` and `GOMEMLIMIT=6GiB`. |
| One list of everything, in pages of 500 | Every object once, in order and with its contents. |
| The same list, begun as a node was killed with SIGKILL | The same, and no page had to be repeated. With five nodes there was no spare, so nothing was rebuilt. |

Each list took about six minutes, and so outlasted the history of five. The apiserver answered 410 once in each, with a token to go on at the present revision, which the script followed. So neither list was one snapshot, but no configmap was being written.

The apiserver's cache was off for configmaps, since it would have held all 20 GB. A cluster of that size with the cache on, or made of millions of small objects, has not been tried. Nor was etcd filled for comparison.

The first attempts sent JSON, and then protobuf from eight writers, and each filled about 10 MB a second. In the second, the apiserver used about as much CPU as all five nodes and the gateway together. With 32 writers and less frequent garbage collection, the rate was 27 MB a second, but the machine's other load fell meanwhile, so it is open what helped.

## Times beside etcd

Without `--fill-gb`, the script times creations, lists and watch events on five nodes and on five members of etcd in turn. An event is timed from the moment at which its creation was sent, because with etcd it can arrive before the creation's answer. The lists come first, so that the faster store does not hold more objects for them.

Both stores passed the script's checks in a rehearsal. [The times on a quiet machine](../../docs/performance.md#kubernetes-beside-etcd) show watch events 25 ms later than etcd's, although a watch of one key is as prompt as a put. That was not traced.
