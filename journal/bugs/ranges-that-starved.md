# A write that named a busy range starved

**Who found it.** A model testing commits at 363cd6d6.

**How it showed.** Beside 80 to 230 writes a second, with round trips of 20 ms, a `Txn` that read the busy folder, or a `DeleteRange` of it, was refused after its whole ten seconds.

**The cause.** A transaction that keeps losing reads under read locks, but only for the single keys that replicas had named. A replica names none if a range has changed.

**The fix.** From its third conflict on, a conflict without a key makes it reserve the ranges that it has read. Those locks belong to an attempt that never commits, so no answer rests on them and no rule of commits changes.
A reservation lapses after 0.8 s. After two lapses the ranges are left out, so a range that takes too long to read cannot keep its writers waiting.

**The test** is `so_do_writes_that_read_or_delete_the_range_of_a_busy_counter`.

**The cost.** The range's other writers wait for two or three round trips. A transaction whose busy range takes over 0.8 s to read can still run into its deadline.
