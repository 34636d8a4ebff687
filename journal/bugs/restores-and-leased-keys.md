# Restores and bulk deletes of keys with leases

**Where it was found.** In commit `fd46961`.

**How it showed.** `torc delete-range` said "There are no such keys" and left every key that had a lease. `torc restore --overwrite` skipped a key that had the
right value and a lease, which then deleted it. And it deleted a key that had got a lease between its read and its write.

**The cause.** The commands share one comparison. It spared leased keys for both of them, judged a wanted key by its value alone, and was not made again when a guard failed.

**The fix.** Deleting is a mode of its own, which spares nothing. An overwrite writes a wanted key that has a lease. The read that follows a failed guard is
judged by the same rule as the first.

**The tests** are the last three in `crates/torc/tests/copy/leases.rs`.

**The cost.** A backup does not say which keys had leases. So one that was made with `--keep-leased` takes live locks off their leases if it overwrites them.
