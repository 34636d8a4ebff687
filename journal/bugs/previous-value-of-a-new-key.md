# An event lacked its previous value

**Found by** a model checking a recorded load at 363cd6d6.

**How it showed.** One transaction deleted a counter and added to it. A live watcher got the put without `prev_kv`, and one that began a write earlier got it with.

**The cause.** A feed took version 1 to mean that nothing had been there, and saved the read.

**The fix.** That shortcut is gone. A flag on such versions would have kept it, but those already stored have none.

**The cost.** A batch of nothing but new keys takes one more round of reads, if a watcher has asked for `prev_kv`.

**The test** is `a_key_that_a_transaction_deletes_and_makes_anew_has_its_previous_value`.
