# A crowd of watches fell out of a short history

This is one of [several bugs](wide-watches.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**A crowd fell out of a short history.** With `--history-secs 1`, quiet watches in a crowd were cancelled as compacted. Their feeds took batches that were half a second old, and then paused for a second. Both times now
shrink with a history of less than four seconds, as a lone feed's sleep does. The test is `a_crowd_of_quiet_watches_does_not_fall_out_of_a_short_history`.

**The cost.** With so short a history, a crowd's feeds look up to four times a second.
