# Finishing a lossy recovery said "nothing was lost"

A model testing recoveries at 363cd6d6 found this. The command died after its plan had gone out. The next one lost no more, and said that nothing was lost.

The losses lived only in the command's memory. Each signer now stores them with its share. A command that finds the last plan unfinished prints them as already given up, and includes them in its last line.
They need no new flag and cause no second leap. The command also keeps its state when it tries again for want of nodes.

The test is `a_command_that_finishes_a_lossy_recovery_tells_of_the_loss`. The cost is one small row on each node.
