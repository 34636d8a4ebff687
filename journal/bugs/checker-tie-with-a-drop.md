# The checker rejected a right count before a drop

**Found** by seed 1334 of `right_histories_pass`, once the workload loaded into gaps.

**How it showed.** A count included a put of unknown outcome that no read ever listed, and was called wrong.

**Cause.** A later transaction found the key absent, from which the checker concluded that the put had not happened. But it shared its revision with a drop of that key, and had come after it.

**Fix.** An absence rules out unseen puts only if it cannot be the work of such a drop.

**Test.** `a_writer_that_ties_with_a_drop_does_not_rule_out_an_unseen_put_before_it`, which still demands the rejection if the drop is one revision later.

**Cost.** None.
