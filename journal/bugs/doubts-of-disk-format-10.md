# The upgrade dropped an old recovery's doubts, and replicas differed

A model testing the upgrade from disk format 10 at 363cd6d6 found this. A member of a healthy range had applied a transaction that an old recovery then aborted. It came back with the upgrade, and eight keys came and went.

**The cause.** The old release noted each such key as a doubt, and wrote it anew when that member returned. The first start of the next one deleted the notes, with a line in the log.

**The fix.** The notes stay. A member with a doubt refuses to read the key, and writes it anew by an ordinary transaction, as it has it itself. A majority validates that, so no later write is undone.
The tombstone outlasts the absent member like any other. An intent that is still on disk from before an old recovery's leap gets a doubt too.

**The cost.** The old release compared all five members first, and wrote only if they differed. That takes requests of its own, and a way to read meanwhile. Now each key in doubt
gets one needless new version, or a deletion event although it was absent, and cannot be read for the first seconds. A ring that has run 363cd6d6 has lost its notes, and needs `torc verify`.

**The test** is `keys_that_an_earlier_release_has_left_in_doubt_read_the_same_everywhere`.
