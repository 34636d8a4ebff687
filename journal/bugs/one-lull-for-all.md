# One watcher's lull replaced the one that another needed

**Found by** a model testing the clients at 363cd6d6.

**How it showed.** Two clients watched a quiet prefix. One was disconnected, and a key was written. It resumed 109 s later, and was cancelled as compacted.

**The cause.** A range's note had room for one lull, and the other watcher's next one replaced it.

**The fix.** A note keeps the latest sixteen, which reach back two histories or more. An old note is such a list of one. A node that loses the race for a note tries again if its lull is news. A note is deleted only once a read at its end is refused, since an outage prolongs the history.

**The tests** are `a_quiet_watch_resumes_although_another_has_seen_a_later_change` and `a_note_keeps_the_latest_lulls_apart`.

**The cost.** A note has up to 256 bytes, in place of 16.
