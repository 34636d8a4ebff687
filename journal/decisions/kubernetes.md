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

Creations, lists and watches were not timed beside etcd, and no cluster of 20 GB was tried, since the machine was crowded.
