# A catch-up began anew at each change of view

**How it showed.** A member came back on a line of 10 Mbit/s and had missed one value of 4 MiB. While another member restarted every two seconds, it never got its vote.

**The cause.** Each restart changes the view, and a new view cancelled the catch-up, with the chunk that was on its way and any unfinished full copy.

**The fix.** The catch-up goes on in the next view if the range, the forks and the learner's seat are the same, it is no roll call, and the sources that it still needs keep their stays.
Otherwise only the pull under way goes on, as a head start for a new catch-up. Sources that keep restarting are avoided where others suffice.

**Why that is safe.** The sources had sealed every epoch before the one in which the catch-up began, so it brings all the facts of those. The learner has seen every view since, and had the
seat in each without voting. So every later fact is on a majority of the other seats, as if the learner had ended in time and then been cut off. A head start gives no vote.
The model of handovers checks this in `a_catch_up_may_end_in_a_later_view`, and refutes a catch-up that outlasts its seat.

**The tests.** `a_catch_up_ends_although_views_change_faster_than_a_chunk_travels`, `a_long_catch_up_ends_although_one_of_its_sources_keeps_restarting` and
`a_catch_up_on_the_largest_records_outlasts_changes_of_view`, in `holes/slow_lines.rs`.

**The cost.** While some member keeps restarting and another is silent, a catch-up may wait a quarter of a second longer. A learner that cannot do without a source still needs that one to run for as long as its
transaction state takes to arrive.
