# On slow disks, a trickle of puts stopped every bulk load

**Who found it.** A model testing suspected losses at 363cd6d6.

**How it showed.** With syncs of 450 ms and 20 puts a second, an import of 4 MB gave up after five minutes, and meanwhile said that 584942417355 years were left.

**The cause.** A node took no file while a sync was over 400 ms old, which it takes for a sign that checkpoints are behind. On such disks that was always so.

**The fix.** It takes one every four seconds all the same, as the other brakes on loads have a floor. An estimate of over a year is not printed.

**The test** is `a_file_is_loaded_although_some_sync_is_always_late`.

**The cost.** A node whose checkpoints are really behind gets up to 1 MiB a second more.
