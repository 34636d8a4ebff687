# A transaction of gets at many revisions was never answered

**Who found it.** A model testing reads at 363cd6d6.

**How it showed.** 20,000 gets, each at a revision of its own, ran into a deadline of 30 s. At one revision they took 0.7 s.

**The cause.** Revisions were read one at a time, and the whole transaction was evaluated again after each.

**The fix.** They are read side by side, from 8 up to 512 at once while the replies are small, and evaluated once. Equal reads of one revision are made, and counted, only once.

**The test** is `a_transaction_of_gets_at_many_revisions_is_answered`.
