# A recovery gave up older data without `--give-up-older-data`

Models testing recoveries at 363cd6d6 found two ways, and in both none of 100 keys was left. The last full copy died between two rounds. Or a thin member that had been down
since it was seated signed beside a later one.

**The cause.** A lossy plan stored zero as the base that its copies had to reach, so no repeat could fall short of it. And a thin copy was taken to have every write above its base, however early its cursor was.

**The fix.** A copy states its `Coverage`: nothing, a span above a base, or everything up to a timestamp. One function chains those, for the planner, a roll call and status. A lossy plan keeps its base.
A thin learner that has only just begun afresh is no longer a range's last copy. To store the best copy's resolved timestamp as the base would have asked for the flag whenever the better of two full copies died.

**The tests** are `a_repeat_that_has_lost_the_last_full_copy_says_so`, `a_thin_copy_bridges_the_gap_to_another_only_as_far_as_its_cursor`, and
`a_recovery_announces_all_that_it_loses_and_leaves_equal_copies`, which compares the announcement with what clients have lost in random disasters. It costs nothing measurable.
