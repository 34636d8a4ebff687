# A repeated recovery tore a retried commit, and a later one could bring it back

**Who found it.** A model reading `era/orphans.rs` at 6098d45e saw that an earlier recovery's gap kept a note's versions out, but not the intents that its [fingerprints](later-attempts.md) match.

**How it showed.** With hand-written inventories, a plan stored a commit from before a finished recovery, even in a range that had lost nothing since. No story reached that: the first plan usually stores the same writes, so it takes a split or a range that was founded anew.

Tracing it showed the opposite bug, which is worse. If the survivors had missed a lossy plan that others had installed, the repeat found a view that had lost nothing more and had a gap already. For both reasons it left the note's versions out, and the commit was torn without a word.
To add the same guard to the intents, as first proposed, would have torn those commits too.

**The cause.** A gap was taken to mean that a recovery had finished. But a plan's view has its gap before any source has installed it.

**The fix.** One rule serves versions and intents alike. A range takes retried commits above what its copies have resolved if it is lossy, or if the last plan found it so and no signer has merged for that plan. Once one has, the gap is final.

**The tests** are `a_repeat_stores_what_the_survivors_have_missed_of_the_first_plan` and `a_retried_commit_that_an_earlier_recovery_has_given_up_stays_so`. The model `era/retried` refutes all three wrong rules.

**The cost.** A repeat of a lossy plan asks the signers for their details, which is one more round trip.
