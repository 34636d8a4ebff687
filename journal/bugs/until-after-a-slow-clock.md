# `restore --until` included later writes if the backup's clock had been behind

**Who found it.** A model that tried other stores' public bugs on torc at 3df282f5.

**How it showed.** The machine of `torc backup --follow` was paused for 30 seconds with its clock, which was set right 20 seconds later. Restores to moments in between had writes from up to 30 seconds after them.

**The cause.** Each reading pairs a revision with the machine's wall clock. The restore took the first two readings around the time, and allowed for a clock that had been ahead, but not behind.

**The fix.** The restore now pairs up the steps between the two clocks. If the wall clock has lost time against the ring's and later gains as much, the readings in between are moved by that loss. This needs nothing new in the folder, so it also corrects those of 0.2.0.

**What was not chosen.** Filling every dip of the difference between the clocks would also move all readings between a late answer and an unrelated outage.

**The cost.** A restore to a time now reads all later files of changes for their readings, and the earlier ones too if it finds a step forwards.

**What is left.** A step that nothing undoes looks just like a standstill or a jump of the ring's time. So a clock that was behind from the folder's first reading on, or is still behind at its last, is believed. So is one that is corrected gradually. Noting the monotonic clock would expose the step in the first case, but not say since when the clock was wrong.

**The tests** are `a_clock_that_was_behind_for_a_while_lets_no_later_write_in`, and `a_clock_that_was_behind_from_the_first_backup_on_lets_no_later_write_in`, which is expected to fail.

**The first fix was wrong.** A model testing it set a fast clock right, and later stopped the ring for as long. Those readings are the same as a slow spell's, so the restore moved them, and silently left out twelve seconds of writes. Where the two readings of the folder disagree, the restore now refuses and names both revisions. So the first test accepts that refusal within the spell, if it names the exact revision, and `a_corrected_clock_and_a_later_outage_leave_no_write_out` has the new scene. The same model showed that an earlier outage of the same length still hides a slow spell.
