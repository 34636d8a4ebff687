# The members of a healthy segment took different outcomes of one commit

**How it showed.** It was found by reading the code, and then shown in the simulator. A member held out for [a disputed commit](parts-of-a-disputed-commit.md), and also sat in a healthy segment that the commit writes. The others there
took the rival line's abort, and it kept its intent. After a ruling for its line it stored the version alone. The replicas differed for good, so a read's answer depended on which of them it asked.

**The cause.** A holdout takes no abort for such a commit. Nothing else made it let go, and anti-entropy never looks below a resolved timestamp.

**The fix.** The holdout has the healthy group resolve the commit's timestamp. Once a majority of the members other than itself has done so, each of those either has the version or never will. The holdout then pulls from enough members to include one of them,
and drops the intent, as it does with one whose record is forgotten. That is safe with one line too, since a version that has committed comes with the pull. It also frees the healthy segment's locks on that node before the ruling.

**The test** is `a_holdout_lets_go_of_a_part_that_its_healthy_segment_has_dropped`.

## A member that had missed the abort

**How it showed.** During the first fix it turned out that any member which has missed the abort could still hear of the commit after the ruling, and store it alone. So could the holdout, if the ruling came within the seconds
that its group needs to resolve the timestamp. To such a member it looks like any commit that it hears of late, and the outcome can arrive before any heartbeat.

**The fix.** The member cannot tell, but whoever brings the outcome can. A ruling now records its time, and a transaction that began before that is *challenged*. Nobody who knows of the ruling applies or announces its commit without
[canvassing](../../docs/design/commits.md) each segment first. If a majority still holds the intent, nobody has resolved the time without the write, and the segment is told. If a majority has resolved that time,
the segment is not told, and a member with an intent takes what the others have. Until one of those holds, the locks stay. A transaction without a ruling after its beginning is committed and recovered as before.

**What was rejected.** It is not enough that a majority says that it has not resolved the time. One member may have done so already, or may be about to, and the model `canvass` refutes that rule.
To canvass for every late commit would make an ordinary recovery wait for a locker that is down.

**The tests** are `a_member_that_has_missed_the_abort_does_not_store_the_commit_alone` and `a_ruling_just_after_the_abort_leaves_the_replicas_alike`. Both failed before.

**The cost.** A challenged commit takes one more round. If its segment has a member down, and neither answer has a majority among the rest, its keys stay locked until that member is back or has been replaced.

[A member that hears of the commit before any ruling](commit-heard-by-one.md) is not covered.
