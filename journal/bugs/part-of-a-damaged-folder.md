# With `--part`, a restore checked only its own files

**Found** by a model comparing the promises with the manual at 363cd6d6.

**How it showed.** With a bit flipped in a folder's last file, the first of two parts wrote its keys, against promise 56.

**Cause.** It was a shortcut for speed: each machine read only the files that it would load.

**Fix.** Each part checks every file that any part needs, as it always did with a backup in one file.

**Test.** `no_part_of_a_damaged_folder_is_restored`.

**Cost.** Every machine reads and unpacks the whole backup before it loads its share, so that step no longer gets shorter with more machines. To have the parts wait for each other's checks would save that, but they could then not run one after another.
