# Three survivors need a recovery that may lose writes

**Who found it.** A random seed, during [the acceptance runs](../decisions/acceptance.md). It had no test.

**How it shows.** A learner is rebooted and seated again before it has caught up, and two other members are then lost. Its predecessor and two members have every write, but the plan calls the range lossy, so its history gets a gap.

**What was weighed.**

| rule | why not |
|---|---|
| Believe a learner whose disk has never been objected to or copied | A catch-up passes no milestone, so no witness objects to a copy from just before it. The model `era::plan` has this rule as `GapIsIgnored`: the plan then loses an acknowledged write, and says that it loses nothing. |
| Have the learner tell its predecessor before its first vote | Most learners replace a dead member, so a missing note would show nothing unless they waited for it. |
| Have it tell its witnesses, and wait for most of them | A repair would then depend on nodes outside the group just when a site is away. The plan would also need most of those to sign. |

None was built. As it is, the signers' disks are the same as if the learner had voted with the two lost members and had then been put back. `a_rebooted_learner_does_not_make_a_recovery_lossy` is expected to fail.

Seed 20270112780 of release 0.2.0 seemed to be this bug, and was kept as an expected failure. The changes to repairs and to stuck calls gave that seed another course, in which it passes, so the test was removed without a fix. The story above still shows the bug, and the seed can be replayed at 3df282f5.
