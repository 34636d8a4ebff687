# A named drop had two outcomes

**Found by** a model checking a recorded load at 363cd6d6, and by another that tested commits.

**How it showed.** Of two overlapping attempts of one named `DeleteRange` with `unchanged_since`, one succeeded and the other was told that the range had been written since. The only write was the request's own. A true refusal was not recorded either, so a repeat could run the other branch.

**The cause.** The replicas object to a drop before they check what the transaction has read, and the coordinator took the objection as the answer.

**The fix.** The coordinator reads and evaluates again, knowing that these drops would be refused. A range that has been written stays written, so the refusal holds at the instant of the new reads. It is now an error of the evaluation like "key not found", and a receipt records it. Catching the error in `run_once` would have missed an unnamed transaction whose compare has turned false meanwhile.

**The cost.** A refused drop with conditions reads once more.

**The tests** are `overlapping_attempts_of_a_named_drop_get_one_outcome` and `the_refusal_of_a_named_drop_is_its_outcome`.
