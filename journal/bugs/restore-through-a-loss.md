# A restore reported success although a recovery had given up its writes

**Who found it.** A model testing the operator's tools at 9c0982de.

**How it showed.** A restore or import went on through a recovery that lost writes, and said "Added 30,000 keys" while up to 6,000 were gone.

**The cause.** A command follows any era that descends from its own, and did not ask what that had cost.

**The fix.** At its end, a command that writes reads once more. If the era has changed, it asks when writes to its keys were last given up, and fails if that was after it began. `torc delete-range` does the same.

**The test** is `a_restore_fails_if_a_recovery_gives_up_writes_meanwhile`.
