# A restore let every user read the changes

**How it was found.** It showed on real processes.

**How it showed.** While a folder with 150 MB of changes was restored, another user of the machine read 134 of its 150 values from a folder in `TMPDIR`.

**The cause.** The folder in which the changes are sorted got its mode from the umask, as [the nodes' folders](readable-data.md) once did.

**The fix.** It is created with the mode 0700. A restore that is killed, or interrupted before it writes, still leaves that folder behind, but only its owner can read it.

**The test** is `keeps_other_users_from_the_changes` in `crates/torc/src/copy/series/overlay.rs`.
