# Finishing a lossy recovery said "nothing was lost"

A model testing recoveries at 363cd6d6 found this. The command died after its plan had gone out. The next one lost no more, and said that nothing was lost.

The losses lived only in the command's memory. Each signer now stores them with its share. A command that finds the last plan unfinished prints them as already given up, and includes them in its last line.
They need no new flag and cause no second leap. The command also keeps its state when it tries again for want of nodes.

The test is `a_command_that_finishes_a_lossy_recovery_tells_of_the_loss`. The cost is one small row on each node.

## Across an upgrade

A model testing the operator's tools suspected the same of a lossy recovery that 363cd6d6 had begun, since that release stored no losses. The command now takes them from the views whose gap ends at the plan's leap, and says that any write
may be lost there. That can include healthy ranges which only dropped an orphan, and it misses a loss that the old release had already repeated without a leap. The test is `an_unfinished_plan_that_has_stored_no_losses_still_shows_them`. It was not run on real processes.
