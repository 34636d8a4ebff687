# One segment's part of a large commit took one turn

**Who found it.** A model that was fixing other long turns at 363cd6d6, by reading. It listed the other turns below too.

**How it showed.** A delete of 40,000 keys in one segment made simulated replicas visit all those rows several times in one turn, first to lock them and then to apply the commit. A part may have 200,000.
The commit queue could only put whole parts into different turns.

**The fix** has two halves.

- A replica stores the versions a page in each turn, while the decision waits at the head of the commit queue. The locks stay until the last turn, which skips what has been stored. To have an intent and some of its versions
  is no new state, since anti-entropy and crashes leave it too. What has been stored is noted as a fact about the store, which only a wipe undoes, so a change of view between two turns needs no rule. A note of the commit is logged first.
- The validation of a read already stopped after some deleted rows. It now also stops after some live ones. Its last step used to look up every row again, for deletions. Those now set the walk back, as other writes do.

To apply the decision stretch by stretch looked simpler, and was not built. It would log and index the rest of the intent again at each step.

**The tests** are `a_large_part_of_one_segment_is_locked_and_applied_in_short_turns`, `a_power_cut_amid_those_turns_tears_nothing` and `so_is_one_that_is_deleted_there`. Random seeds have pages of two to eight rows, so they take both paths.

**The cost.** Such a commit keeps its locks for a turn longer for each 2,048 rows, and for a sync after each 16,384. The sequencer's word no longer applies it early.

## The other turns

| turn | what it does now | test |
|---|---|---|
| A scan of a timeline passed any number of rows that lay in its first or last second, but outside its span | It stops after 8,192, and a watch's page ends there | `the_other_rows_of_a_busy_second_are_passed_in_steps`, `a_watch_from_just_after_a_large_commit_passes_its_rows_in_short_turns` |
| A new era read and deleted each transaction record | It deletes one range for each second | `a_range_is_cleared_without_reading_its_rows` |
| The collector's search passed deleted rows inside RocksDB | A dry run leaves it to a loader after 8,192 deleted rows, or if it spans seconds of a timeline that take over 512 KiB | `those_that_were_deleted_one_by_one`, `the_expired_buckets_of_a_timeline` |
| Any number of requests for a digest's rows, repairs and sleeping watches shared a turn | They count against the turn's visits | `requests_that_visit_many_rows_wait_for_a_turn_with_room` |

## Three more scans

These passed all that one range was written in one second. Each needs an exact answer, or so we thought, and had nowhere to keep a cursor.

| scan | what it does now | test |
|---|---|---|
| The check of a drop | It goes on in later turns, in the queue of unfinished validations. Whatever is stored in its range meanwhile makes the replica object. | `a_drop_passes_the_rows_of_a_busy_second_in_short_turns`, `it_spares_a_key_that_is_written_behind_it_meanwhile` |
| The search for the stretches that a drop has emptied | It gives up after 65,536 rows. The first reader then walks the hidden rows, in steps. | the first of those |
| A comparison's search for the newest versions | It passes 65,536 rows at each tick. | `the_newest_version_of_a_busy_second_is_found_in_steps` |

## What is left

A bulk file that meets rows is stored in one turn, but has at most 32,768 keys. A part's locks are still taken and released at once, which reads no rows.
