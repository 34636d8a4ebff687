# A window of revisions holds every transaction that a recovery tears

**The problem.** A model reviewing the promises at 5a8072a8 cut two members off for 0.1 to 0.6 s under load, destroyed the other three, and recovered. In ten runs, 45 acknowledged transactions were torn, and no log named 11 of them.
Three runs without the cut tore nothing, yet logged 25 to 107 `kept_in_part` lines each. So [naming them by their notes](../bugs/torn-without-a-word.md) was both incomplete and noisy.

**The cause.** A note is dropped once every member that was asked to lock has confirmed the commit. If no survivor was asked, their disks are just as if the transaction had written only the healthy range. The tearing itself has no cure, since the values were only on the lost disks.

**The fix.** The plan works out a window of revisions that needs no notes. The command prints it, and each node logs it as it installs the plan. A transaction loses a write in only these ways, and the window begins at the earliest.

| how the write is lost | its revision is |
|---|---|
| A lossy range's copies lack it. | Above what those copies keep, which is the revision that the command already printed. |
| A healthy range drops its intent, because the managers were lost. | Not below the start of that intent. The lossy range may have resolved far beyond it. |
| It was another line's, or an old disk hints at such a line. | Anything, so the window begins at 1. |

The review had proposed only the first row. `the_window_reaches_back_to_an_orphan_of_a_healthy_range` shows that the second is needed. A repeat takes over the window of an unfinished plan, which each node therefore stores, in a row of its own so that the disk format stays.
If an earlier binary made that plan, the window begins at 1.

**Why it ends only with the recovery.** To end it when the lost range stopped committing would make it seconds long, and not as long as the operator took. But nodes that the survivors did not hear may have gone on committing with healthy ranges,
and a lock in one range may be granted seconds after the vote of another. What the nodes remember of whom they heard is sampled, and is lost in a power cut. So no earlier end is certain, and none was built.

**What was deleted.** `replica/torn.rs` read up to a million rows of the change index while the ring was paused. [The record of half-fetched revisions](../bugs/half-stored-commits.md) cost up to two writes for each fetched chunk, and named only revisions that the window holds.
A folder that had such a record at its upgrade keeps those few rows unread. The price is that no log lists the kept keys any more. A read with `min_mod_revision` lists those that have not been rewritten or deleted since.

**The check.** The simulator knows from the coordinators' locks what each commit writes. Every replica of the new era must have each write below the window once it has resolved that far, in healthy ranges too (`invariants/torn.rs`). The command and every node must name the plan's window.
Of 200 fresh seeds with disasters and mistaken recoveries, which had 126 lossy ones, none failed. With a window that began three seconds late and left the orphans out, 3 of 40 failed.

The review's script, on nine processes that shared three cores, tore 7, 2 and 0 transactions in its first three runs, all within the window. `orphan_dropped` named nothing in the second. The window held seven eighths of all keys,
since those rings had been written to for only seconds, and the revisions up to which the lossy ranges kept everything were 16 to 28 s old.
