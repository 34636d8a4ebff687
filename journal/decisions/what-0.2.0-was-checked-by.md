# What 0.2.0 was checked by

The steps for a release ask for 100,000 seeds, which take over three hours of 32 cores. **This release had 5,887 fresh ones,** from 20270110000 on, besides the 5,120 of the test suite. The fresh ones ran on the release's protocol, in the time that the test suite left idle.

One failed, without a wrong answer. In seed 20270112780, one member of a segment is destroyed. A second loses its disk to an older twin, and a third has restarted before it had caught up. The two that still vote are no majority, and the recovery warns that it may lose recent writes, which the simulator's budget of faults should rule out. By the final state this looks like [the rebooted learner](../bugs/rebooted-learner.md), so it is listed with that. It was not traced further, and the budget may be what is wrong. `a_twin_and_an_old_disk_do_not_make_a_recovery_lossy` replays it as an expected failure.

The whole test suite last ran a few commits before the release, with the same product code. It passed the lints and 2,523 of 2,524 tests. The other one met [an open bug on btrfs](../bugs/hidden-quotas.md#open-a-node-that-is-killed-while-its-ballast-is-lent), and was divided afterwards.

[Two models checked the promises](promises-checked-before-0.2.0.md) on real processes, and [a trial of the next release](next-release.md) was rolled in node by node. No run on 400 machines was made with this release.
