# Wide watches killed their node

**How it showed.** 3,000 watches of different ranges, each over some hundreds of segments, kept their node silent for 10 s and took it past 2.5 GiB. Nothing had to be written.

**The causes and their fixes.**

- The messages for one peer were divided among packets by splitting off the rest again and again. Each packet kept room for all those after it, so memory and time grew with the square of their number.
  They are now divided from the back (`io/outbox.rs`).
- A sweep, and the search for a new watch's beginning, polled all their calls for each reply. They now hand a reply to its own call, as readers do.
- Nothing bounded how many segments a node's watches asked. Feeds of more than four segments now share 12,000 segments a second, and narrower ones go first (`watch/pace.rs`). New watches of more than
  32 segments share as many, and ask again if there is no room. This changes only when a sweep begins, so no event can be lost or repeated.

**The tests.** `many_messages_for_one_peer_take_memory_in_proportion_to_their_number`, `wide_feeds_take_turns_and_a_narrower_one_goes_first` and `only_a_few_wide_watches_begin_at_once_and_a_narrow_one_always_does`.

## The pace made them minutes late

**How it showed.** With the pace alone, each of those 3,000 ranges was swept only every few minutes, and creating the watches took as long.

**The cause.** Each of them asked all its segments for itself, although they were the same segments. Thousands of wide ranges cannot help overlapping.

**The fix.** Once a wide feed has had to wait, the node keeps what its wide feeds read, up to 16 MiB (`watch/recent.rs`). The next feed takes what is known of its range, and sweeps and pays for only the rest.
That is safe because a batch has all the changes of each of its keys. New watches that have to wait and that overlap find their beginning together (`watch/gathering.rs`). That is safe because the search begins after
all of them have asked, and covers all their keys. After a second, those whose own segments have answered go on without the others.

On real processes the 3,000 watches were now created in 1 s, and all had a write within 2 s. Their node took 136 MiB.

**The tests.** `thousands_of_different_wide_watches_hear_of_a_write_within_seconds`, `thousands_of_different_wide_watches_begin_within_a_second`,
`a_watch_that_begins_in_a_crowd_does_not_depend_on_the_segments_of_others` and `a_crowd_that_shares_its_reading_is_told_of_every_change_once`.

**The cost.** In such a crowd, feeds look once a second and do not sleep, so events come one or two seconds late. A batch of more than 8 MiB is not kept, and each feed reads it at the pace.

## Two faults of the sharing

**A crowd fell out of a short history.** With `--history-secs 1`, quiet watches in a crowd were cancelled as compacted. Their feeds took batches that were half a second old, and then paused for a second. Both times now
shrink with a history of less than four seconds, as a lone feed's sleep does. The test is `a_crowd_of_quiet_watches_does_not_fall_out_of_a_short_history`.

**A new watch depended on the segments of others.** Those that began together parted only in the first round. If a segment answered that and not the second, they all failed as unavailable, which ends a call with `hasleader`,
and the rest of the crowd gathered again. They now part after a second in either round. That is safe because each watch that goes on has had the timestamp marked by a majority of each of its own segments.
The test is `a_watch_that_begins_in_a_crowd_does_not_wait_for_the_marks_of_others`.

**The cost.** With so short a history, a crowd's feeds look up to four times a second. A new watch whose second round takes more than a second may have to ask again.
