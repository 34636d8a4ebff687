# An import gave a lock to its waiter

**Who found it.** A model testing the operator's tools at 3df282f5, in two ways.

**How it showed.** One client held the lock `dir/file`, and another waited for `dir`. After the import their keys had the same `create_revision`, and the waiter's `Lock` call succeeded. And after a killed import, `--resume` added a holder whose short lease had expired in the ring behind its waiter, and succeeded.

**The causes.** The command took `dir/` and `dir/file/` for two queues, although the first includes the second. It also did not recognise keys with negative lease ids as Go writes them, nor those of read-write locks. `--resume` may delete nothing, so it cannot put a key in front of one that the ring has.

**The fix.** A key is written after every older key whose queue includes its own, or is included in it. [The final comparison](../decisions/import-ends-by-comparing.md) checks the same relation on the revisions that the ring has given out. So such a `--resume` fails, and advises `--overwrite`.

Having `--resume` write the waiter anew was rejected. It is meant for a ring that is in use, where that waiter may rightly hold the lock by now.

**The cost.** Nested queues take one transaction for each change between them. Registries of services look like queues, so `--resume` also fails if it would change the order of one.

**The tests** are `only_keys_that_wait_for_each_other_are_written_in_turn`, `negative_ids_and_read_write_locks_queue_too` and `a_resumed_import_fails_rather_than_put_a_holder_behind_its_waiter`.
