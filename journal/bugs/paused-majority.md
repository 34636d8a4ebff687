# A majority whose time had stood still gave up a write

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** A majority was cut off and paused for ten seconds, and was then given up. It acknowledged a write, lost power, met the recovered group, and gave that write up unasked.

**The cause.** Its members took their writes for older than the recovery if the timestamps were lower. Leaving out the survivors' jumps was not enough, since the majority's time stands still while it is paused.

**The fix.** They now compare with the survivors' resolved timestamp, which needs no clock. A majority has promised to propose only above it, and each write needs one of those.
The test is `a_majority_that_was_paused_before_its_recovery_keeps_what_it_writes_afterwards`.

**The cost.** A member that was lost while its segment was being written now calls for a ruling if it returns after all, and a majority of them stops the range until then. That of a quiet segment still gives way
(`a_majority_that_was_lost_while_nothing_was_written_gives_way`). A fork has one more field.

That cost cannot be avoided where the survivors lack the write. The members' disks are the same whether they made it just before they were lost, or were paused and made it after the recovery, and to give way would then lose it unasked
(`a_majority_that_was_lost_in_the_midst_of_writes_gives_way`). Where the survivors have all their writes, they could [compare their data](forgotten-promises.md) and give way. That has not been tried.
