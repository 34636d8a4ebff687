# One key's history filled disk after disk

## The problem

A model that rebuilt other stores' troubles on 5a8072a8 overwrote one key with 1 MiB until the ring refused it, on disks of 400 MiB. The
segment counted as about 1 MiB, but carried 260 MiB of old versions. Its full members gave it to nodes that seemed to have room. Those
filled up, passed it on, and got it again. In three minutes all 9 disks of a ring went over 80% and 4,154 MiB were copied. With 15 nodes it
was 12 disks and 7,622 MiB.

Placement compared `stats.bytes`, the size of each key's newest version, with a node's room. A copy carries the whole history as well.
[Balancing](../decisions/balancing.md) had listed that under what was still wrong, as a mere inaccuracy.

## The options

Only the last was built. The others were dropped on paper.

- **Count the history on disk when a move is planned.** The table is ordered by time and then by key, and a scan of heads gives no lengths.
  So that would read every old version, again after each split and each restart.
- **Add the history to `stats.bytes`.** Quotas are documented to count newest versions, and one key cannot be split however large its
  history is. Shares and splits would have followed a number that swings with every five minutes' writes.
- **Learn from a failed copy.** That fills one disk for each steward's run, and says nothing of when the versions expire.
- **One counter for each replica.** It cannot be divided at a split. Every part of a presplit range would inherit all of it.
- **A small sample.** Each replica counts the versions that it retires into batches of an eighth of its history. A batch has its bytes, the time
  of its last version, and one key that is drawn by size. A split divides the batches by those keys, and a batch stops counting when
  the history's GC timestamp passes it. A steady history has about ten batches.

A full disk invites restarts, so the batches are saved in one row of `Meta`. That happens when a quarter of them are new, and costs at most a
sixteenth of the bytes that they count. The row is a hint, and a folder without it opens as before, so the disk format keeps its number. A history
that was written before the upgrade is not counted.

A node's room now has two parts, since the quota limits newest versions and the disk limits all of them. The size with history also goes into the price of
a move, the queue of copies and a leaver's patience. It went into the wait for a reboot too at first, which made a repair of mostly old versions take twice as long, and failed
`a_copy_that_is_mostly_old_versions_is_not_given_up_as_too_slow`. A long history is no reason to stay short of a copy for longer.

Two invitations must not be judged by the whole size. A thin member copies only the last seconds, and a holder that returns has the history
already. The first draft forgot the second, which would have kept such a seat thin until its history expired.

**The exact size was not enough.** With it, one of four runs still failed, with 7 disks over 80% and 637 MiB copied. The others copied 60, 70 and
352 MiB. By the disks' sizes, the segment had moved twice with nearly all its history. The likely cause, which no log confirms, is that it just fitted elsewhere when its
first member ran out of room, and went on growing. A move that is not a repair now wants room for the history twice over.

## Results

The same script on nine real processes, on three crowded cores. The five members' disks fill in any case.

| | disks over 80% | MiB copied |
|---|--:|--:|
| 5a8072a8 | 9 | 4,154 |
| with the history, three runs | 5, 5, 5 | 200, 111, 112 |

What is still copied are the full members' other seats. The stories are in `testing/sim/tests/long_histories.rs`, and both fail if a load's history is taken for zero.

## What remains

- The estimate can be an eighth too high for one more length of the history, and a fifth too low after a restart.
- A segment whose history fits on no other node is not repaired until enough of it has expired. Its seat has a thin voter meanwhile.
