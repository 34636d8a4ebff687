# Atomic operations and numbered keys

**The problem.** A wiki that counted its edits in one key fell from 300 edits a second to 9, with 15 tries each, because a counter had to be
read, compared and put. No queue inside the ring can help such a client: of all who read one value, only one may win. And a bot that polled
for keys after its last one missed 13 of 1,083, 19 of 1,226 and 31 of 1,366 changes, since the keys came from the writers' clocks and a slow
commit landed behind the cursor.

## How a stock client says "add"

The encoding had to leave every valid request as it was, need no header, and be refused by etcd and by an older torc. So it had to be a request
that etcd refuses whatever is stored, and that its clients nevertheless send. The options were compared by reading, and only the last was built.

| option | verdict |
|---|---|
| A new protobuf field | Stock clients cannot set it, and etcd ignores it and stores the operand. |
| A header | etcdctl has none, etcd ignores it, and it cannot point into a nested transaction. |
| A magic prefix on the key or the value | Every such put is valid today. |
| An empty key, with all else in the value | etcd refuses it, but a client's namespace would turn it into a valid put of the prefix. |
| `ignore_value` with a value such as `add 5` | The most readable, and it leaves the lease free. But etcdctl refuses to send it. |
| **`ignore_lease` with a lease** | Chosen. etcd and every earlier torc answer "lease is provided". The key and the value stay themselves. |

The lease is the operation's name in ASCII. Small codes would be easier to type, but clients choose small ids for real leases, and torc's own
comparison with etcd sends lease 7 with `ignore_lease` to see it refused.

It has three prices. An atomic operation cannot attach a lease, so a counter that expires is created by an ordinary put, and numbered keys have none.
The bound of an append is fixed. And `aetcd`'s `put` has no `ignore_lease`, so its users need its generated stubs.

A put's response has only one field, `prev_kv`, so the result goes there unless the caller has asked for the previous entry. A read after the
add would have done for sums, but cannot name a numbered key.

## Nothing new at the replicas

The coordinator evaluates an atomic operation as a read and a put, and commits that like any transaction. Replicas, watches, quotas, backups and
recovery see plain values, so none of them changed. Storing the operands and summing them on reading would let adds pass each other. But every write has a
`version` and an event with its value, and the caller wants its sum, and all of these depend on the write before. Speed has to come from committing many
writes together.

## Why a poller of numbered keys misses nothing

`next` adds one to a counter `K`, and creates `K/n`. A key with the commit's timestamp in it would need no counter, but it cannot be locked before the timestamp is chosen,
and timestamps do not order unrelated transactions. A counter also leaves no gaps, so a poller can check.

Call the writer of number `n` `W(n)`. It has read the counter as `W(n-1)` wrote it, and that read was checked under the counter's lock. A read returns
only committed values. So `W(n-1)` **had committed before `W(n)` took its first lock**, and it has the lower timestamp, since both write `K`. Both keys of a
writer are in one transaction. Numbers that share a transaction appear together.

A poll chooses a timestamp `T`, and reads every segment of its range at `T`. Suppose that it shows `K/n`. For any `m < n`, `W(m)` has a timestamp below `T`, so it is enough
that a read at `T` has every write below `T`, which is what [reading at a timestamp](../../docs/design/reads.md#a-snapshot-of-several-keys) gives:

- **Across segments.** `K`, `K/m` and `K/n` may lie in three. The poll asks a majority of `K/m`'s segment, and one of those locks `W(m)`. If it did so
  before the poll came, it shows the key or waits for the decision. If it did so afterwards, it had marked `T`, so `W(m)` is above `T`, and `W(n)` with it. So it does no harm that the
  poll asked one segment early and the next late, or that `W(m)`'s decision is still on its way. A split or a move hands on intents and clocks.
- **With the sequencer.** A replica passes a stamped intent only if that will be above `T`. A reader may show an undecided put that a whole majority of its managers has
  accepted, but then it has committed, and the same holds. If some writers have stamps and others none, or two sequencers stamp, the counter's lock still orders their timestamps.
- **Under a cover.** A cover changes only where `T` is chosen. The argument holds for any `T`, and the choice matters only for whether the poll is up to date.
- **Between polls.** Each page shows a run of numbers from the cursor on, so the pages need not share a revision or a node, and a cursor never expires.

It fails where the application deletes keys that have not been polled, or sets the counter back below keys that it has deleted, and after a `torc recover` that loses writes.

**The counter lies outside the folder.** As the folder's first key, a purge of old entries would delete it, and the numbers would begin again behind every cursor. As its
last, it would share the tail's segment, but a poller would take it for its cursor. A hidden row would be left out of backups. With no counter at all, an emptied folder would begin again.

**The new key is not read first.** It must be absent, or a counter that was set back would overwrite old entries. But its name is known only once the counter has been read, and the
planner then reads all its keys again together, so it would chase a busy counter for ever. It presumes that the key is absent, and the locks check that like any read. Only after a failed attempt
is the key read.

## Checking

A sum does not say which adds are in it, so a doubled add can hide behind one whose outcome is unknown. In the simulator and the audit, every write therefore also appends its id to a
list, or puts it under a numbered key. That log gives the exact order, and each answer is compared with a replay of it.

The benchmark must send bare adds, from three processes. Each checks its own answers, and their merged reports check that no two writes share a version and that the count lies between the acknowledged
writes and those plus the ones in doubt. With `next` each write is accounted for, also those in doubt.
