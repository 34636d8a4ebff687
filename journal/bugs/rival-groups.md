# Two groups that meet

**How it showed.** A range had got two groups, by [a recovery in a partition](recover-in-partition.md) or by [a former group that came back](revived-views.md) while it
was cut off. Once the network was whole, either both went on serving for good, or the one with the lower epoch adopted the other's view and deleted its
data. That could be the real group.

**The cause.** Views were compared only by their epochs, and two groups without a common member never looked at each other.

**The fix.** Views list their forks, which proves when two are [of different lines](../../docs/design/membership.md). Members keep their copies against such a view,
both groups stop if both could serve, and `torc recover --keep-group-of` chooses one. A node now announces even the seats at its own place on the ring, which sends a packet only if
another node is in that place too.

**What was tried first.** To stop at the sight of a rival view would let a relic in some cache halt a range that was rightly recovered, so it takes claims from a majority.
A learner without a copy at first gave way, which left its group unable to finish a roll call. And two opposite rulings at once deleted both groups' copies, until a member that has
accepted a ruling was made to give way only to a higher one. On real processes, paused members accepted the recovery itself as they woke, so Paxos made them propose it in place of the ruling.

**The tests.** `holes/rival_groups.rs` in the simulator, and `a_majority_that_was_given_up_and_wakes_stops_both_groups_until_one_is_chosen` on real processes. `forks_tests.rs` tries every short history of splits, merges and forks. In the simulator, any
node that takes two views for rivals breaks an invariant, so every random seed checks for false alarms.

**The cost.** A view grows by two keys and about 20 bytes for each of up to eight forks, and there is a new message. A node that was given up, and returns with a view that the survivors
missed, now calls for a person instead of dropping its copy. A majority of such nodes stops the range.

**What it does not do.** Until the groups meet, each answers without the other's writes. [Four gaps](rival-gaps.md) were closed next, and then [proof of descent](proof-of-descent.md) took the place of the forks.
