# The nodes did not finish a recovery with `--folders-were-moved`

**Who found it.** A model testing [resumed recoveries](abandoned-recoveries.md#after-a-power-cut) before 6098d45e. After a power cut the ring stayed paused, in two runs of two.

**The cause.** The stored consent lacked the flag. The arbiter therefore distrusted the copy, found a loss that nobody had agreed to, and declined.

**The fix.** The consent names the runs that have answered from moved folders. A disk counts as moved if it lists such a run, and has not been copied since. A plain flag would also have vouched for a backup that somebody restores during the outage.

That alone did not help. A node stores that its files are copies only with its next milestone, and a sealed one passes none. So after the power cut it took its sealed run for a copied one too. It now stores that when it signs.

**The first version gave a wrong answer.** It named the run whose folder had been moved. A model testing be0543a2 restored an older backup of that same run during the outage, and the nodes finished the recovery as lossless without an acknowledged write.
The model `era/resumption` had missed it, since all its copies were made after the seal.

**The tests** are `that_word_outlasts_a_power_cut`, `it_does_not_cover_a_copy_that_is_made_afterwards` and `nor_an_older_backup_that_is_restored_afterwards`. The model now refutes all four weaker rules.

**The cost.** Wire version 18, and one more small row, which an older binary ignores.
