# A restored member gave up an earlier write

This is one of [several bugs](forgotten-promises.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**An earlier write.** Only the newest 16 versions were compared. If those had left no trace, a rebooted member gave way although it had an earlier write of a key that the real group had not changed since.
It now [asks for all its keys](../../docs/design/membership.md) if the history of its newest version is gone (`a_rebooted_member_keeps_a_write_that_was_not_its_last`). That is as safe as before, since one line never denies a version.
Such a disk then takes one round trip for every 64 keys before it adopts a view, and the member that answers reads as many. That has not been measured on a large segment. A disk whose newest version is confirmed pays nothing.
