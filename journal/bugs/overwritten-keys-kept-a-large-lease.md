# A large lease did not end while a client overwrote its keys

**Who found it.** A model testing [the fix for slow links](large-lease-on-slow-links.md).

**How it showed.** A lease of 10,000 long keys ran out on links of 100 Mbit/s, while a client put one of its keys each second without the lease. After 91 s and 2 GiB between the nodes the other keys were still there.

**The cause.** The one deletion holds only if every key still has the lease, and takes seconds to upload. After two misses it fell back to a form that reads first, which never gets through such a link.
A conflict over a lock made the coordinator fall back in the same way.

**The fix.** The node that deletes raises a *shield* over the lease's list of keys. Whoever takes a key from a lease also deletes its row in that list, so the list's replicas can turn that write away as a conflict. A shield lives in memory
for three seconds, and no answer depends on it. It is lifted while some of the keys are out of reach. The form that reads first is gone, and a blind transaction that has been uploaded stays blind after a conflict.

| option, none of them built | why not |
|---|---|
| Lock all keys, and let the votes strike out those that have left the lease. | Nobody would wait, but any path that missed the correction would delete an acknowledged write. |
| Have each such write read the lease's closed row. | Every unlock would take another round, and would wait for a deletion that is stuck elsewhere. |

**The test** is `a_large_lease_ends_while_a_client_overwrites_its_keys`.

**The cost** is one more request between nodes. Writes to the keys of a large lease wait while it is being deleted, which takes some seconds on a slow link.

## One put could still spoil a try

The test then failed on two seeds of six. In the trace of one, a put that had begun just before the shield ended after the listing. From the end of the upload on the links were full for eight seconds, probably with the reads that follow a false
condition, and the node took that for a lost range. It now counts the rows once more before it uploads, and lists them again if one is missing. And it gives a step up only if the closed row can be read while the keys cannot.
That seed then did list them again, and on all of 36 the first upload went through.
