# A node whose store was set aside did not rejoin without seeds

**Found by** a model testing storage at 363cd6d6.

**How it showed.** A member with a damaged log, and no `--join`, set its store aside and exited.

**The cause.** The peers that it remembered were in that store.

**The fix.** `SURROUNDINGS` has the ring's id and up to 16 peers. A blank store joins through those and its seeds, ignores `--found`, and accepts only that ring. The file is rewritten only when that would double its live peers. A folder that no run of this version has opened has no such file, and still needs `--join`.

**The test** is `a_founder_whose_store_is_set_aside_finds_its_ring_without_seeds`.

## It still failed in a node's first moments

The script failed in 2 of 10 runs under load at af2cc192, and in 3 of 35 at 5a8072a8, on crowded cores. Two of those three were traced. The node had been killed 67 and 100 ms after it had logged that it belonged to a ring. `SURROUNDINGS` then had
only the site, and in one case its next version lay beside it as a draft. A task polled for the ring every 100 ms and wrote the file in the background, so the node voted before it knew its way back.

Polling faster would only have narrowed that. Noting the seeds at the start would not have helped a founder, and would have lacked the ring's id. So the driver now makes the first note in the turn in which the node learns its ring,
and the disk's thread saves it ahead of the next sync. That delays one sync of a new node by two more. The task only keeps the peers up to date.

The script then passed 35 of 35 runs, on the same crowded cores. The test is `a_new_member_knows_the_way_back_before_its_first_vote`, which holds the file back for ten seconds. Its first version delayed `rename`, and passed without the fix too, presumably because the file is renamed by a raw system call. Since [founding is a command](../decisions/founding-is-an-act.md), there is no `--found` left to ignore.
