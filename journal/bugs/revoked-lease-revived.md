# A recovery granted a revoked lease again

**Found by** a model testing the fixes to recoveries after 1ec4fcd9.

**How it showed.** The range of the leases' rows kept its majority, while a leased put into a lost range was under way. After the recovery, a lease that had been revoked was back for a day, and held its lock.

**The cause.** Dropping that put left a gap in the healthy range's history. The search for leased keys took any gap to mean that a grant might have been lost.

**The fix.** A lease is granted again only if its row's range has lost its majority. Otherwise its keys are deleted.

**What is left.** Older leases still refuse named requests after such a gap, since a dropped orphan may have held a receipt.

**The test** is an assertion in `crates/protocol/src/era/plan_tests.rs`, which covers only the difference between the two kinds of gap. The whole case was run on real processes, outside CI.

## Later

`a_revoked_lease_is_not_granted_again_for_a_key_whose_deletion_was_given_up` now has the whole case in the simulator.

A second recovery could bring a lease back in the same way, if the first had lost writes in the leases' range. The search now notes for which recovery it was last finished, and takes a lease that is missing since then to have ended.
That is one more field at the end of the row `reattached`, which older releases pass over.

**A gap now puts only its own leases in doubt.** All older leases had refused named requests, and had ended only after the search. To drop that doubt would let a torn transaction run twice. So the signers say to which lists of keys and receipts
their intents add, and the plan names those of its orphans. Every node of the era keeps that, beside the losses. A node that lacks it doubts all leases, and so does a later recovery for the gaps of an earlier one.

| option, none of them built | why not |
|---|---|
| A mask over the leases' ids in each view | It changes every stored view. |
| Have the members store a mark in place of a dropped receipt. | Versions that no transaction has committed could make replicas differ. |

The tests are `a_dropped_put_leaves_a_lease_its_named_requests` and the two after it. The cost is one more field in a node's record of its era, in disk format 13.

The second recovery now has its test, `a_second_recovery_does_not_grant_a_lease_again_that_has_ended_since_the_first`. Its first version passed without the fix, since the key has to be older than the first recovery.
