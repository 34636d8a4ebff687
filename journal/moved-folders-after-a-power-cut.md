# The nodes did not finish a recovery with `--folders-were-moved`

**Who found it.** A model testing [resumed recoveries](abandoned-recoveries.md#after-a-power-cut) before 6098d45e. After a power cut the ring stayed paused, in two runs of two.

**The cause.** The stored consent lacked the flag. The arbiter therefore distrusted the copy, found a loss that nobody had agreed to, and declined.

**The fix.** The consent names the runs whose files the operator has vouched for. A plain flag would also have vouched for a backup that somebody restores during the outage.

That alone did not help. A node stores that its files are copies only with its next milestone, and a sealed one passes none. So after the power cut it took its sealed run for a copied one too. It now stores that when it signs.

**The tests** are `that_word_outlasts_a_power_cut` and `it_does_not_cover_a_copy_that_is_made_afterwards`. The model `era/resumption` refutes all three weaker rules.

**The cost.** Wire version 18, and one more small row, which an older binary ignores.
