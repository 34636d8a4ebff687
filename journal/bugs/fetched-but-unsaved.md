# A follower did not save what it had fetched when the ring was lost

**Who found it.** A model testing the operator's tools at 363cd6d6.

**How it showed.** A minute after three of five nodes had died, a restore lacked 100 keys that the running follower had in its draft.

**The cause.** A file was closed only at the end of a round, and no further round ended.

**The fix.** A timer closes a file that is two seconds overdue. The records of the unfinished round are copied into the next file. Beginning that round anew would have kept a slow one from ever ending.

**The tests** are `a_follower_saves_what_it_has_fetched_when_the_ring_is_lost` and `a_file_of_changes_keeps_only_the_rounds_that_were_finished`.

**The cost.** A part of a long round may be written twice.
