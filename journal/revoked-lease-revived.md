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

The refusal of named requests stays, and `a_dropped_put_leaves_a_lease_its_named_requests` is expected to fail. To drop the doubt would let a torn transaction run twice. To keep it for the right leases alone, a view would have to
say whose receipts were dropped, for instance as a mask over their ids. That changes every stored view, and was not built.
