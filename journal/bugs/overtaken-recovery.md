# Nodes that return in the midst of their recovery

**How it showed.** An operator gives up a majority, and those nodes come back after the survivors have accepted the recovery, but before it is known to be chosen. The group serves again. Its next change of view, such as a restart,
finishes the recovery, and the range then refuses until `torc recover --keep-group-of`. That breaks promise 13. It was found during [an earlier fix](unfinished-views.md),
and a reading of the documents showed that it was missing from the known issues.

**The cause.** The recovery needs only the survivors' acceptances. Once they are given, its proposer may have heard them, and the new group may have served. To the next proposer that run looks the same as one in which nobody has heard them,
so it has to finish the recovery. The returned majority has acknowledged writes meanwhile, which the recovery's view lacks. Either group may thus have writes that the other has not, and to choose one unasked could lose them.

**Why it stays open.** The promises of a change of view cannot tell the two runs apart. It would take a further protocol in which the members of the recovery's view vouch that it has never served, and never will. That has not been built.

**An attempt.** A proposer that heard from a node which the accepted recovery gives up was made to wait for every member. It then passed over the recovery if a majority of the group were such nodes.
The test below passed, and so did the stories of rival groups. But when one of the returned nodes died for good, no view was ever chosen again, so the group stayed a member short in four seeds of four.
Two returned nodes of five are no quorum, so their proposer cannot pass over what the survivors have accepted. It can only finish the recovery, or never change the view. A returned node that has been rebooted does not count towards such a quorum either.
The attempt could thus help only after a mere kill, at the price of an exception to the rule that keeps views unique, and it was undone.

**What to do.** Keep the group of the nodes that came back, which has every write. Run `torc recover` only for nodes that are gone for good.

**The test** is `a_recovery_that_its_lost_nodes_have_overtaken_needs_no_ruling`, in `testing/sim/tests/holes/unfinished_views.rs`. It is expected to fail.
