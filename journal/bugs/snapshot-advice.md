# Wrong advice on snapshots of memory

**Where it was found.** In commit `fd46961`.

**How it showed.** The operator's page said to stop torc before taking a snapshot of a machine with its memory, and to restart torc if such a snapshot had been
resumed by mistake. With either advice, on five real processes, a read returned a value that had been overwritten. Two members had been stopped
earlier, and the two that knew better were paused.

**The cause.** Both sentences were older than [the boot token](../decisions/boot-token.md). The token lies in the machine's memory, so it is restored together
with the disk, and vouches for it. The boot id and the clocks of the guest are restored too, so the node alone cannot tell.

**The correction.** The operator's page, the README and the assumptions now agree: snapshot only the disk or shut the machine down first, and reboot
after a mistake. In the same experiment, a disk that was restored without its token, or followed by a reboot, was refused its vote.

**The tests.** `a_survivor_is_not_trusted_after_a_power_cut` and `a_third_survivor_on_an_old_copy_refuses_and_the_missing_are_named` cover the two things that are now advised.

**The advice is no fix.** A node that is restored with its token [still reads stale](restored-tokens.md) if no witness in reach knows better. The same experiment is refused if it replaces the folder, its files or the token's file. If it keeps all
three, as a real snapshot does, it gives the overwritten value as before.
