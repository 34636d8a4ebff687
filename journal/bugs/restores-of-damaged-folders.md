# Restores of folders that are not whole

**Where it was found.** In commit `fd46961`.

**How it showed.** With one file of changes missing, `torc restore FOLDER --check` succeeded, and `--overwrite` went back to the moment before the hole and
deleted 16 of 21 keys. With a bit flipped in an old full backup, `--check` listed a span that was then refused. If the bit was in the file's first
record, no moment could be restored at all, and `--follow` did not start.

**The cause.** "The latest moment" was the end of the unbroken chain of files, whatever lay beyond it. `--check` read only the files of that moment, and
listed the other spans by their names. And the listing of a folder failed as a whole if one file could not be opened.

**The fix.** The latest moment is refused if any file ends later, and the error names the revision that can be had. `--check` reads the files of every
moment, and works out the spans as a restore would. A full backup that cannot be opened is left out with a warning.

**The tests** are the first three in `crates/torc/src/copy/series/tests.rs`.

**The cost.** `--check` reads the whole folder. A follower that was killed during the full backup after a gap leaves what looks like a missing file, so a restore
then needs `--until-revision`. Nothing in a folder shows that its very last files are missing, since it is then just what it was before they were saved. A restore says which moment
it has reached, and refuses an `--until` beyond that.
