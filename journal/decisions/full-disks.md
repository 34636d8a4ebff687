# Full disks

**The problem.** Without a quota, five nodes on disks of 300 MiB each stopped after about 250 MiB. None could start again, since RocksDB writes a manifest to open, so nothing could be deleted.
The replicas of a group get the same writes, and so fill together. With a quota, one full member refused all of its groups' writes, even if it was one small machine in a ring that was 2% full.

**How it was found.** By filling small disks under real processes.

## Options

| option | why it was or was not taken |
|---|---|
| A default quota from the free space at the start | It counts bytes before compression and without history, and knows nothing of another program. |
| Refuse writes below some free space | Needed, but not enough. Another program takes the rest, and then no read is served either, since reads log their marks. |
| A ballast file of fixed size, deleted at the start | It works once. A thousand nearly empty nodes on one machine would also hold 64 GB for 64 MiB each. |
| **A ballast that follows the store's size, and shrinks by what each write lacks** | Taken. The test takes every last byte and restarts all nodes, three times over. |
| Open RocksDB for reading only, and keep the WAL in the cache | It would need no room at all for RocksDB, but is a second way to run, and a start must write its new view anyhow. Not built. |

RocksDB takes no writes after a flush has failed, and its C interface cannot resume. It tries by itself only once a whole write buffer's worth is free. So the process replaces itself with a new run, which the ring sees as a kill.

## Who refuses

A heartbeat used to say that its node was full, and then the whole group refused. For disks that would have been worse than the crash which it replaced: one donor's download would stop the writes of every segment on that machine.
So each member now refuses only its own locks, and a full minority is outvoted. The field in the heartbeat is gone. The price is that writes have three copies while two members are full and no node has room, which status calls a person for.

The first version made a full node *sick*, so that its seats would move. But a sick node's seat moves only if that spreads the group no worse, which never holds for the only machine at a site. Fullness now has its own flag, and may crowd a site.
Moves for a better spread fill a node only to 80%, or the seats would come straight back.

## Why there are three stages

With one stage, members that filled a moment apart would each lack the others' last writes for good. No resolved timestamp would rise, no tombstone would go, and deleting tiny keys would free nothing. So a margin is kept for those writes.
And a delete takes room before it gives any, since a small value is copied into history. So deletes stop too, short of what a start needs.

Deletes freed nothing by themselves, for three reasons. Checkpoints waited for a full WAL file, files of values were emptied only when a third of all bytes was waste, and RocksDB compacts only as writes come in. A store that is short of room now does each at once.

## Numbers

Five nodes on 300 MiB of tmpfs each, with random values of 32 KiB, refused writes after 228 MiB. Values below 1 KiB fill only about a third to a half of a small disk, since the reserve must hold a compaction of all tables, up to 2 GiB.

## A start that needs no room

A node could still exit and fail to open. The test that met this was a race, and its filler was not the culprit that it was taken for: that stops at its first error.
A filler that never stops showed the cause in the nodes' logs. A checkpoint borrowed the size of its WAL file and of the values that this refers to, which is twice what it writes, and so the whole ballast. Whoever wrote in that moment got it all.
A start then had to write the same values again, to replay the WAL into RocksDB, and had nothing left.

| option | why it was or was not taken |
|---|---|
| Probe with one page before freeing more, and let the start wait for room | Built first. One of two runs still lost the whole ballast, since the probe was skipped while a few bytes were free, and that node waited for ever. A start must not depend on winning a race. |
| Keep a start's needs out of every loan | The start's own loan is taken just the same. |
| **Replay the WAL into the cache, and open RocksDB for reading if it has no room** | Taken. Every start replays so, and it is thus no second way to run: the files simply await their checkpoints. |
| **Keep small files that become the WAL's by a rename** | Taken. Their blocks are never free. RocksDB truncates each file that it creates, so the same cannot be done for it. |

A loan is now the size of the rows that remain. `nodes_serve_and_open_while_another_program_keeps_taking_every_byte` deletes, restarts all five nodes and reads, twice over, while a thread takes every free byte each 100 µs.

One of twenty runs of the older test then refused deletes for good. Each round of killing and filling had taken some of the ballast while it was on loan, until the store counted as exhausted. That stage waits for history to expire, which helps only
if history has the room. So deletes now go on if it has not, and the ballast grows back as soon as a checkpoint ends.

**Not done.** While the other program never stops, the WAL's files last for 256 syncs in the smallest store and 16,000 in a large one. Nothing can be given back meanwhile, since whatever a checkpoint frees is taken. Then syncs wait, and so do reads and a stop by SIGINT.
To go on for ever, the WAL would have to be compacted within its own blocks. A format 10 folder on a disk that is already full has no reserve, and needs a little room from a person.
