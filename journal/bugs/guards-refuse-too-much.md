# Guards refused writes although their keys were unchanged

**Who found it.** The models that found [the guard that missed a drop](guard-misses-a-drop.md).

**How it showed.** `FailedPrecondition`, which tells a client that a repeat is useless, came in three cases.

1. A nested `Txn` had a guard, and a key that it did not name was newer.
2. A named request changed nothing, and only wrote its receipt.
3. The guard was the largest `int64`, or a little ahead, and two writers collided.

**The causes.** A prepare has one guard, and the planner gave it the lowest of the request's, for every key. It did so whenever the commit wrote any row. And a replica reported every failed validation of a guarded read as a broken guard.

**The fix.** The evaluator now collects a guard's own ranges, and only if its branch has changed a client's key. The planner cuts the key space into zones whose reads have the same guard, and a part that lies in several zones is sent as several prepares. Replicas already took several parts of one transaction, since segments can merge under it. A replica now answers that the guard is broken only for a version above it or for lost tombstones, and otherwise reports a conflict. The largest `int64` adds no guard.

**Other designs.** A guard for each range in the prepare would be plainer, but changes a packet. Refusing nested guards would break requests that work in 0.2.0. My first plan was to let the coordinator judge each guard from what it had read. That is wrong, since a read does not show a key that has come and gone behind a range's tombstone.

**The cost.** A request with one guard has one zone, and is sent as before. One with more than 257 zones is refused as too large.

**The tests** are `a_nested_guard_covers_its_own_keys_and_no_others`, `a_guard_counts_only_if_its_own_branch_changes_a_clients_key` and `writers_that_collide_below_their_guards_are_not_refused`. The simulator's clients now nest guards and draw revisions that are ahead, and every refusal by a guard needs a write or a lost history to blame.
