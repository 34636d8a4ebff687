# One busy key stopped a bulk delete

**How it was found.** It showed on real processes.

**How it showed.** A client wrote one of 10,000 keys 42 times a second. From 40 ms away, `torc delete-range` had deleted nothing after a minute, and went on trying. `torc restore --overwrite` has the same loop.

**The cause.** Each write is guarded by the `mod_revision` that was last seen, so that a late copy does nothing. That never holds for a key that is written once in every round trip. Its batch also ran before the rest.

**The fix.** The untouched keys go first. A key whose guard has failed five times is put off until all others are done, and is then tried by itself for 30 seconds. If that does not
succeed either, the command names it and fails. At first it succeeded in that case, which turned out to mislead scripts.

**A first fix lost data**, as a test showed. It wrote such keys without their guard, in a named request. But a name stops only a second run. If the command was killed while the first copy was on its way,
that copy overwrote whatever had been written since. No write can beat a busy key without replacing a value that it has not seen, so the guard stays.

**The tests** are `keys_that_are_written_all_the_time_hold_up_no_restore_and_no_deletion` and `a_late_write_of_a_busy_key_does_nothing` in `crates/torc/tests/copy/links.rs`.

**What is left.** `torc delete-range` still fails on such a key, against promise 59. `a_key_is_deleted_although_it_is_rewritten_in_every_round_trip` is an expected failure on real processes. Its proxy holds each attempt
until the key has been written again, and the command gives up after 30 seconds. Nothing has been tried since the unguarded write.
