# A seed that never ended, and a leave that hardly did

Two of 6,000 fresh seeds went wrong at `72da4721`. Neither was reported for a wrong answer.

## 720002946: an endless loop in one turn

It had not ended after 45 minutes. The first guess was a storm of anti-entropy, as suspected in seed 44200082. That was wrong: virtual time stood still at 20.5 s,
and `perf` showed the node in the loop that evicts readers until they fit their memory. A transaction that has committed and awaits its timestamp ignores eviction, as it must, but it still held
what it had read. If it was the largest reader, it was chosen for ever. A real node would have hung likewise, with over 128 MiB held by readers.

A commit now drops what it has read, and the loop asserts that an evicted reader holds nothing. Other changes had reshuffled the seed by then, so
`a_node_goes_on_if_memory_runs_out_while_a_commit_awaits_its_timestamp` shows it. That story fails without the fix.

Seed 44200082 is different. Its time goes to passes over all segments' jobs and to the invariants, and it still did not end in a quarter of an hour.

## 720001980: a leave that takes over 150 s

The leaver seemed to hold only 23 KB, and copies ran at 1,053 bytes a second. But the seed holds a revision, so every old version is copied too, which a segment's size leaves out.
At `6223dc66`, one segment of 14 KB had cost about 39 KB and was still not handed over. Two of the leaver's four fellow members sent at their ceiling for 160 s on end. So copies advanced all the time.

Two things waste that bandwidth. Urgent copies go first only at the node that receives them, so a source shares its ceiling with copies for balance. And sources are chosen without regard to their queues: one member sent nothing for 40 s.
In `a_leave_goes_before_balance`, the ring copies 677 KB before a leaver with 375 KB can stop. With one newcomer in place of fifteen it copies 356 KB.

The seed failed at both commits. Priorities at the source were not tried. Instead a node now gives nothing away for balance while it shares a group with a leaver, since it is a source of
the leaver's copies. The story then passed on all of 14 seeds. The cost is that moves under way are begun again afterwards. Sources are still chosen without regard to their queues.

## 740009503 and 44200082

Both were run again on the simulator of 363cd6d6, and neither to its end. Their segments hold at most 288 and 328 bytes, and most writes are combined, so tickets fill one after another.
Virtual time kept advancing. The first had 312 views by split after 10 s and 482 after 25 s, and the second 208 after 9 s and 422 after 19 s, when it had begun to merge. Leaving out the invariants did not make them end,
and a short profile was flat, with the pass over all segments' jobs as its largest named part. Whether they would settle is not known.

## The last spare

`the_last_spare_replaces_a_dead_member_rather_than_a_restarter` failed on a sixth of its seeds. In the one that was traced, both spares had taken the dead members' seats. But the dead had been a whole site, whose copies rightly wait for ten minutes,
and the story counted them as holders. With the spares at the dead members' sites it passes on 1,500 seeds. A rule that put a silent seat before a restarter's made no difference, and was not kept.

## Batches that starve

The story in which nine clients each load a new prefix passes by the luck of its seed. At `cd742798`, a batch waits all 25 s on the rings of seeds 4 to 8, and on none of 1 to 3.
`no_batch_starves_on_any_ring` keeps that in sight.

Seeds 4 to 6 were traced at `6ae10142`. The clients keep 1,152 batches in flight, and the ring commits only 950 to 1,130 in the first ten seconds, while it splits the one segment and moves some 300 seats. On seeds 5 and 6 that lasts for over 15 s.
Each member serves its oldest batch first, but there is no order among segments, so the first batches seem to stay behind in whichever are spread last. After 25 s, 53 and 20 of them were left.

A trial gave each request for a permit a random head start of up to three seconds, so that no batch is last in its queue each time. A batch still waited all 25 s on seed 1, and it was not kept.

A batch asks the members at random, and so has a place in five queues. We tried having it always ask the same one, by a hash of its key. The longest wait was then 23 s on seed 5, and still all 25 s on seed 6, so that was not kept.
What is missing is a faster spread. The refusals have no effect, as promise 24 asks.

## Why those two were slow

At 6ae10142 both were run to their ends, and passed, in 507 and 118 s. Tracing had made them seem endless, since it draws a report of all seats after every turn.
Their segments are as many as their data needs. But every read is cold in both, and each load from the disk woke maintenance, which then looked for a new job in every segment.
Loads grow with the segments, so that work grew with their square, and took 84% of the time. A real node with many seats and a cold cache does the same.

A node with over 64 segments now searches for new jobs only so often, and at least every 50 ms. Jobs that are under way go on at once. In `a_load_from_the_disk_costs_no_look_at_every_segment`,
a node looked at each segment 2,789 times a second, and now 158 times. The two seeds then took 61 and 67 s on a crowded machine, with a flat profile.

Every seed now fails once its nodes have done too much work, counted in turns, outputs, rows and looks at segments. Of 4,500 seeds the median had 1.6 million, and the heaviest 80 million. The bound is 300 million, and three more for each node.
So the searches for planted bugs can again wait for all their threads, and a panic that escapes from one fails the test.

## A leave that was only slow

At 6098d45e, seed 910000005 failed with "endless leave". Each group had two full members, each of which may send 1,072 bytes a second, and three copies of 61 KB were missing. The leaver's thin seats moved after the others' were filled.
The ring copied 268 KB in all, about what two sources can send in that time. With a longer limit the same run handed over 21 s later, and passed. The simulator's limit does not grow with the bytes that are missing, and was left as it is.

A second look found that the seed still failed after 5a8072a8, then with "short of copies", and that the limit is not the whole cause. A first reading of the run at 6098d45e had again blamed only the tiny ceiling, since 53 views made progress in it and the longest pause was 20 s.
In the later run no seat was filled from 30 to 82 s, so we counted its chunks by sender. From 40 to 80 s, 103 of 104 came from one of the two full members. That one asked for pauses of 36 s, while the other sent nothing.

The idle member was at another site than the three nodes that needed copies. `choose_source` in `maintenance/offers.rs` prefers the candidate's site, whatever the queue there. A copy that waits at a crowded source goes on from the next invitation's source, but if only one member is near, that is always the same one.
`a_repair_draws_on_other_sites_while_its_only_near_source_is_crowded` shows this without the seed, and is expected to fail. It costs time and no data.

A fix would have heartbeats say that a member is crowded, and rank that before its distance. It was not built, because it moves copies onto the links between sites just when nodes are overloaded, and that trade needs measuring on the days with churn.

Copies have since learned to [leave a queue of more than 5 s](crowded-sources.md). A shorter one still keeps them at their own site.
