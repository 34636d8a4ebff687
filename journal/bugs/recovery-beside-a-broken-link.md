# Beside one broken link, a recovery stopped healthy ranges

A model testing recoveries at 363cd6d6 found this. Two sites could not reach each other, and the operator's reached both. One segment was down before, and up to seven afterwards. Once a live site was put out.

**The causes.** A merge waits for every copy that its view names, and the plan seated nodes on both sides. The command also changed its relay after one failed check, although installing the plan restarts that very node.

**The fix.** Before it seals, the command has each future member ping the nodes that it must merge with. It refuses and names the pairs that fail. It does not choose a side itself, since the other would be out for good.
It gives a relay three seconds to restart, and returns to the operator's node as soon as that answers.

To merge from a majority alone would avoid the wait, but members would then merge different unions, which the simulator's planted bug `MergeFromMajority` shows.
So a link that breaks after the check still holds those ranges up, until it is mended or one side is stopped and the command is run again.

**The test** is `nothing_is_sealed_while_two_signers_do_not_reach_each_other`. The check takes two round trips, before the pause.

## Links that break after the check

If no member reaches every copy, none can have the plan's union, and to go on without one is a new plan, which only an operator may confirm. If one full member does reach them all, the others could copy from it alone. But they would also have to show that
a majority of the seats has not voted in the new era, and a view does not record whether such a member's disk has been continuous since its seal. That would be a new rule of catch-ups, for a fault within a few seconds at which an operator is present. It was not built.
`a_range_serves_although_links_between_its_members_break_during_a_recovery` is expected to fail.

## A detour

[General detours](../decisions/broken-links.md) have since replaced this one. No new rule was needed, only another route. A member that has yet to merge, and has not heard a source for two seconds, sends copies of its packets through a node that it does hear. The source answers the same way, for as long as it gets a catch-up's
requests like that. Any direct packet ends the detour. The test now passes, and also checks that the detours end once the links are mended. The cost is that the third node carries those copies. A source that no such node reaches still holds its ranges up.
