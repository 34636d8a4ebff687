# Damage to an index deleted every sound key

**How it was found.** By reading [the mending of damage](../decisions/damage.md), and then on five real processes. Three of them had 8 KiB of their change index zeroed, each at another place. No version was touched, yet
all three deleted all their keys, and the ring asked for a person.

**The cause.** The rows of a timeline are ordered by second, and then by key. A lost stretch that crosses from one second into the next may have had rows of any key, so it became a hole over all keys, and a hole's
versions are deleted. The simulator only ever damaged the newest versions.

| option | why it was or was not taken |
|---|---|
| **Make the lost entries of both indexes again, from the versions** | Taken. It loses nothing and needs no other node, and it reads the heads of all versions once more. |
| **For lost history, give up only the keys that the change index lists in that stretch** | Taken. The two tables name their rows alike, and the index is collected later. |
| Raise the history GC timestamp past the stretch | It never costs a newest version. But one replica's refusal fails a read, so one damaged disk would end a backup. |
| Keep the newest version in such a hole, and give up the history only if no majority has it | It would be best, but needs a second kind of hole through splits, merges and eras. It was not built. |

The same damage now costs nothing. What is left is a [known issue](../../docs/known-issues.md): a key that is rewritten every second is in every stretch, so a majority that loses history at once still stops its segment.

**A bad sector ended the node.** A disk that notices damage itself answers `EIO`, which counted as a failing disk. The node exited at every read of that page, although its parity could mend it. Such an error
now has the file checked, during a read, at a start and before an exit. More than one bad sector in a stripe still ends the node.

**What held.** On three real processes, 36 rounds zeroed, garbled, cut or removed up to three files of one node, and killed it up to four times while it started. Every round ended with equal replicas and the right values.
The simulator's fault `damage` now strikes the timelines too. With the rebuilding of the indexes switched off, 13 of 300 seeds fail, and with it none.

## An evicted replica was not counted

Seeds 91000469 and 91003126 ended with a seat that stayed thin. The first guess, the reworked copies, was wrong. Three of five replicas had lost the same history, and one of them was evicted while it was down.
Its thin successor could not catch up, so two sound copies were too few to mend from, and two damaged members too few to give the history up. The segment refused for as long as that history was kept, which a hold prolongs.
Now each seat is counted by the disk that has its past, which may be a predecessor's. The test is `history_that_most_have_lost_is_given_up_although_one_of_them_has_been_evicted`.

## A recovery gave up history that only one replica had lost

In seeds 92700020, 93003011 and 93005124 one replica had not yet mended its history when a recovery came that lost no write, and a held revision was then refused as compacted. Installing a plan ended the history at every
open hole. It did so because the merge waits for every copy, and mending waited for a majority that had merged.

| option | why it was or was not taken |
|---|---|
| Leave the damaged copy out of the plan if the others suffice | They do not when three of five sign, and one more death before the merge would then lose writes. |
| Merge the copy with its holes, and mend it afterwards | Whoever pulls from it takes over its resolved timestamp, and so would inherit the holes. |
| **Keep the holes, and let the replica judge the copies that are to be merged** | Taken. It fills a hole if the plan's quorum holds without the damaged copies, and gives the history up otherwise. The merge waits for that. |
| **Fill a hole in the history from any one copy that has resolved it** | Taken too, in and between eras. It is all that helps when three of five sign. It also keeps history that most replicas have lost. |

Mending from a quorum lowers the replica's resolved timestamp. A plan took the highest of those as the base of its thin members, which then nobody would reach. So a plan with a damaged copy takes the lowest.

The second rule also mends seed 93005147, in which holes in the history and one dead member left too few sound copies of a key. If no sound copy has resolved that history, the group still waits: for the absent member,
for the history to expire, or for `torc recover`. Giving up after some seconds of silence was considered. But damage shows at a start, and so after a power cut, when members return minutes apart.

Seeds 93001811 and 94030450 are of that kind. The simulator had counted a strike on several disks as one casualty, although it took the same history from each, and so demanded a ring that heals by itself after most copies were gone.
It now lets its operator come in that case alone, and the recovery must lose no write.

The first version of the new choice of sources had a bug, which 2 of 600 seeds found. It put holes into one request by statuses whose lists of holes had been left out, so two replicas asked each other for a key that both had lost.
