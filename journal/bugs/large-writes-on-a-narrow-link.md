# Large writes on a narrow link mostly timed out

**Who found it.** A model testing leases under overload at 6ae10142.

**How it showed.** Six nodes shared a link of 60 Mbit/s, and 60 clients put values of 900 KB with a deadline of 7.2 s. The link was full, but carried mostly values whose clients had given up. That breaks promise 24.

**The causes.** Four things met.

1. An [upload](uploads.md) never expires and cannot be called back, and nothing bounded how many a coordinator had on their way. New ones queued behind those of requests that had ended.
2. A member took a [permit](../decisions/bulk-writes.md) for lost after a second, and gave out another. So a group let five writes a second in, whatever the link carried.
3. The oldest write goes first, and left the queue only two seconds before its deadline. Under overload every permit thus went to a write with two seconds left.
4. Batches of small values below 256 KiB were not uploaded. Their prepares expired on the link, and were repeated.

**The fix.**

1. A coordinator has 512 KiB of uploads on their way, and as much more as has arrived within a second during the last three ticks. Further bulk writes wait in order. An upload whose request has ended counts until a member confirms it, for 10 s at most. One to members that are away does not count.
2. A write renews its permit while it waits for the link, by asking for it again. An older release takes that for a new request, which does no harm, so the wire's version has stayed.
3. A write is refused once it has less left than twice the time of the node's recent uploads. It may wait for a quarter of its timeout in any case.
4. Puts of 64 KiB together are uploaded, as one value of that size already was.

These are single runs of 40 s on real processes, with builds that have assertions. Each cell has the writes that were served, refused as overload, and failed otherwise, nearly all by a deadline or a stalled segment.

| clients | 6098d45e | with the fix |
|---|--:|--:|
| 60, with puts of 900 KB among small ones, at 60 Mbit/s | 35, 91, 214 | 81, 423, 0 |
| 60, with batches of 200 KB, at 20 Mbit/s | 39, 239, 614 | 89, 445, 11 |
| 6, with puts of 900 KB, at 60 Mbit/s | 80, 0, 0 | 78, 8, 0 |

**What failed.** Without any pause after a renewed permit, five writes were always on their way to narrow members, and 8 timed out in the story where 2 had. With the full pause, six clients left the link idle for a seventh of the time.
So the pause begins a second later. Letting whichever waiting write looked first take the room was no worse in these runs, but gives a write no bound on its wait.

**The tests** are in `testing/sim/tests/large_writes.rs`. Before the fix, 4 writes of a possible 22 were served through a narrow coordinator and 146 timed out. With narrow members it was 10 of 55, and 140.
The stories also fail without the renewals, without the uploads of batches, and if members that are away count. The finder's script served 90 to 110 large puts in three runs, where it had served about 25, and none timed out.

**The cost.** Clients that just fill a link have some writes refused that would have been served late, as in the last row. A batch of 64 to 256 KiB takes one more round trip. A burst of large writes at an idle node starts with one, and doubles with each round trip.
One group with narrow links slows a coordinator's large writes to other groups too.

**What is left.** A single write whose copies take longer than its deadline still times out. Smaller writes are held back by the link's window alone: puts of 50 KB at 10 Mbit/s had a fifth of their later rate for the first 15 s, and 21 of them timed out.
No fix for those has been tried. `smaller_writes_are_served_or_refused_as_soon_as_a_line_is_full` is an expected failure. In the simulator it is worse, and with enough clients it does not end after 15 s.
These are single runs through one gateway on a line of 10 Mbit/s, with a deadline of 8 s. Each cell has the puts of 50 KB that were served, and those that failed otherwise than as overload.

| clients | in 15 s | in 40 s | in 120 s |
|---|--:|--:|--:|
| 4 | 133, 0 | 371, 0 | 1,106, 0 |
| 30 | 2, 30 | 96, 73 | 472, 73 |
| 60 | 0, 60 | 32, 476 | 315, 689 |
