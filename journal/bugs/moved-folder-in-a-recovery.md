# With one moved folder, status and `torc recover` contradicted each other

A model testing recoveries at 363cd6d6 found this. After a power cut two of five members stayed dark, and a third's folder was moved by copying.
Status said that a recovery would lose nothing. The command blamed witnesses, and with `--overrule-witnesses` it ended the range's history.

**The cause.** The planner had one verdict for a copied disk, a disk that is older than its seat, and one that a witness refutes. Status knew nothing of copies.

**The fix.** A loss names which of the three it is, and each seat's report says whether its files are copies. `--folders-were-moved` is the operator's word that the
originals have not run since, and lets such a disk count. It cannot be the default, because a backup looks just the same.

**The tests** are `a_moved_folder_counts_on_the_operators_word` and `does_not_promise_a_lossless_recovery_that_rests_on_a_copied_folder`. The cost is one more flag.
