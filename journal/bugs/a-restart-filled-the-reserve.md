# A restart filled a full member's reserve

**Who found it.** A model testing the store on small disks, and another testing quotas.

**How it showed.** A member whose disk was full had missed the puts since. After one restart it fetched them up to the last free byte, and hung. With `--max-data-gib` it went any distance beyond its quota.

**The cause.** A learner took values until its space was exhausted, on the guess that it had missed few. A full member misses all of them. A quota never reaches that stage, and a store whose checkpoints have stalled
reaches it only when the files kept for deletes are used up.

**The fix.** While space is scarce, a node's learners may together take eight chunks, which is 2 MiB. A pull may also take a last chunk of up to 64 KiB, so that one segment which has missed much does not cost
the others their votes. Beyond that a learner takes only deletions, and does not vote until it has room. A quota alone gives way if the group has no majority without the learner.

| option, none of them built | why not |
|---|---|
| Treat a learner like a voter. | After a power cut on a full ring, one missed write would stop all reads. |
| An allowance for each pull. | A pull that fails is tried again, and would take it again. |
| An allowance for each replica. | It grows with the number of segments, and the reserve does not. |

**The test** is `a_restart_does_not_take_a_full_member_beyond_its_room`.

**The cost.** A full member that restarts loses its vote until it has room, so its group survives one failure fewer. The allowance is kept in memory, so each restart may take another 2 MiB.

## It then had no vote after a restart, and each restart took more

**Found** by the model that made that fix.

**The cause.** Every learner had to fetch all that its sources have. But one whose boot token shows that its disk has kept everything already speaks for its seat in other learners' catch-ups. It needs the sources only for their clocks.

**The fix.** Such a learner takes no values without room, and votes with its old cursor, which is its state before the restart. After a reboot the disk may be an old copy, so the learner still needs all the values. Its allowance is now stored, and begins anew only once there is room.

**The tests** are `a_full_member_keeps_its_vote_across_a_restart`, `a_full_member_has_no_vote_after_a_reboot` and the one above, which now reboots three times.
