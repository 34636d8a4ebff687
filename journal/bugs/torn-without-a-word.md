# A recovery still tore some retried commits, and did not always say so

**Who found it.** [The fix for later attempts](later-attempts.md) listed these gaps, and a model testing recoveries before 6098d45e confirmed that some tears were not logged.

**How it showed.** A healthy range kept its part of an acknowledged transaction, and the lossy range lost the other. If its survivors had no intent left, no log named either.

| case | cause | now | test |
|---|---|---|---|
| A bulk file | Notes did not describe files. | A note has the file's fingerprint. | `so_is_a_bulk_file` |
| A drop | It needed an intent with the very same range. | The note's ranges suffice. | `so_is_a_drop_of_which_they_have_heard_the_abort` |
| A batch of over 16 | Its note described nothing. | It has fingerprints, though no values. | `the_note_of_a_large_batch_describes_its_writes_but_has_no_values` |
| An attempt with one other write, as earlier batches have | An intent counted whole or not at all. | Each matching write is stored, since it has committed. | `a_write_that_went_on_to_a_batch_gets_its_own_revision` |
| Over 1,024 writes, and a split or merge between the attempts | One block lay across the border. | An attempt's intents are joined, and cut where the commit's parts end. | `so_is_a_large_part_that_only_one_of_the_attempts_has_in_halves` |
| The survivors have no values | Only dropped intents were logged. | It is still torn, but logged. | `a_large_one_of_which_they_have_heard_the_abort_is_named`, `so_is_a_first_attempt_whose_prepare_they_have_missed` |

**The log.** A node that installs a lossy plan logs `kept_in_part` for each commit that it has a note of, if that is later than what a lossy range keeps. It gives the revision, up to 1,024 keys, and a retried commit's ranges.
The keys come from the note, which has those that were overwritten, and from the change index while that lasts. The node cannot know what the lossy range has found, so it also names commits that are whole.

**What was weighed and not built.**

| option | why not |
|---|---|
| Values of any size in the notes of held-up commits | Overload holds commits up, and each would then be sent three times. |
| Keep a note until the members that were never asked to lock have the commit | One dead member would make every note stay, and push out those that can save a commit. |
| Log all that any range has written since the printed revision | That is most of a busy ring's keys. |

**What is left.** If no survivor was asked to lock a transaction, its notes are dropped as usual, and the disks are just as if it had written only the healthy range (`a_transaction_that_no_survivor_was_asked_to_lock_is_named`).
A [half-fetched commit](half-stored-commits.md) stays as it was: its other values were only on the lost disks.

**The cost**, which was not measured. A batch of over 16 that writes several segments hashes its writes, and sends about 25 bytes for each to two parts. A retried bulk file is hashed once. Installing a lossy plan reads up to a million rows of the change index.
