# A spare left while a recovery was seating it

**How it showed.** In the simulator, a spare was told to leave just as a recovery gave it a seat. It wiped its folder, and the roll call waited for it until `torc recover` gave it up too. Nothing was lost.
It was found while [the fix for candidates that leave](leavers-that-are-missed.md) was being tested.

**The cause.** A recovery named its stand-ins without asking them, so the spare knew of no reason to stay.

**The fix.** The proposer first nominates each stand-in. One that is not leaving notes on its disk that it is a candidate, as it would before [proposing itself](leavers-that-are-missed.md), and then agrees. From then on it keeps its disk
until it has heard of the next view. A node that has not agreed within three seconds is passed over for as long as it does not. Any node may be a stand-in, and there may be too few, so no rule of views has changed.

**The tests** are `a_stand_in_that_leaves_during_a_recovery_is_not_missed` and `a_recovery_passes_over_a_spare_that_does_not_agree_to_stand_in`. Both fail without the fix.

**The cost.** There are two new messages. A recovery takes one more round trip and sync, and three seconds more for each spare that is silent. A stand-in that is told to leave stays until the recovery is over, or stops without wiping its folder.
