# Stories that passed by the luck of their seed

**Who found it.** A small change to when a node joins broke thirteen stories that have nothing to do with joining. A model then mixed a salt into the simulator's dice, and ran the 700 stories that take under four seconds with a dozen salts.
The first salts each broke about seven more. The slower stories were hardly tried, so more luck is likely among them.

**Three causes.** The helpers are in `testing/sim/src/scenes.rs`.

1. *The seed did not set the scene*, for instance with two groups that share no node. Such a story now builds its scene, or takes the first seeds that meet its premise.
2. *An expected failure did not show.* It now searches seeds until it does.
3. *The claim is false in some seeds.* The bound stands as an expected failure. Beside it, an ordinary test demands that failures stay few, or demands what does hold. That test asks less than the old one seemed to.

| claim | fails in | what is known |
|---|---|---|
| A combiner with a full link serves some writes on time | 4 of 10 | It goes on committing, but late. |
| A full node is under a tenth over its quota | about half | The most was 16%. |
| Adds are on time while the seats of a full segment move | 2 of 5 | Writers try alone and defeat the batches. Why they do was not traced. |
| A presplit is even after crashes | about 1 of 7 | The worst node had twice the mean. Not traced. |
| Two spares replace two dead members | 50 of 300 | The second takes the seat of a live member that has kept restarting. |
| No bare majority four seconds after a site is lost | 8 of 48 | In one of them it lasted over ten seconds. |
| A listing is calm when the central site returns | about 1 of 4 | A reader fences. Seen only while packets overtake each other. |
| A flood of bulk writes gets through whole | 7 of 180 | The last few are refused after eight seconds. |
| A read waits under 1.5 s for a learner | 16 of 480 | It was far more before [a fix](carried-on-reads.md). |
| A gateway's faults prolong no other lease | 22 of 300 | All five scans time out together, apparently behind one unfinished renewal. That counts as an outage. |

Three stories are unchanged, although their time limits are missed now and then: `an_even_partition_just_after_a_copy_is_seated_stops_writes_only_while_it_lasts` in 1 seed of 100, where the write goes to a combiner that is about to stop,
`readers_get_the_outcome_although_the_coordinator_is_cut_off_while_it_hands_the_votes_over` in about 1 of 15, and `it_does_not_queue_behind_the_repairs` in 6 of 30.

**An abort that overtakes its prepare.** The calm simulator reorders the packets of one connection, which TCP cannot do. A lock then stays for a second, and pages wait. Three sets of stories about latency now call `keep_packets_in_order`.

**Wrong guesses.** The story of a repair's bandwidth was thought to fail because its newcomer joined late. In truth it had passed only when the thin copy carried all the data, since a full copy first waits for a reboot.
A second recovery seemed to hide a loss. But the members had meanwhile installed the first plan, whose loss was accepted, and the outcome named it.

**A later search.** `TORC_SIM_SALT=N` now gives every story other dice.
`a_coordinator_that_has_not_heard_of_a_loss_holds_up_no_healthy_listing` failed with half of all salts. A reader had set aside the objection of a member that had just let go of a lock, met a second objection, and then waited for the third member, which was silent.
It now begins its next round at the second objection.

`readers_get_the_outcome_although_the_coordinator_is_cut_off_while_it_hands_the_votes_over` failed when the record was still open at the coordinator's return. That yielded for seconds to a recovery which had long finished.
A coordinator whose first ballot is answered after more than three seconds now bids again at once.

**Three stories that passed at 6ae10142 fail at 795c7252.** They kept their seeds and bounds, and were expected to fail. The large lease [has since been traced and fixed](batch-through-a-shield.md).

| story | failures with three other salts | without the spreading of small seats and the senior's longer wait |
|---|--:|---|
| `many_copies_are_deleted_at_once_although_the_cache_is_tiny` | 1 | passes |
| `a_large_lease_ends_while_a_client_overwrites_its_keys` | 0 | fails |
| `a_newcomer_takes_the_seats_of_a_dead_node_so_that_its_data_moves_once` | 2 | fails |

**A story looked for its lock in the wrong place.** `replicas_count_healthy_keys_beside_a_lock_that_has_outlasted_the_history` missed its scene with two salts of six once balance had changed. The lock was there, but the story asked the group's
first members, whose seats had moved for a merge that it brings about itself. It now asks the present members. Its seed, timing and assertions are the same, and all six salts pass.
