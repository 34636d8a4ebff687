# A replica that had got a drop late froze at the next write of the range

**Who found it.** A model following up earlier leads at 363cd6d6.

**How it showed.** Three million keys were dropped while one member was cut off, and it first got 2,100 later writes. At the next `DeleteRange` there it stood still for three to five seconds.

**The cause.** After so many later writes a drop leaves no known run of tombstones, and the validation of a read walked every hidden row in one turn.

**The fix.** A validation stops after 4,096 deleted rows, and goes on in later turns with its rows loaded ahead. A key that is stored behind it meanwhile sets it back, and the keys that it read alive are looked
up again at the end. Each step passes the epoch check, the fences and the locks anew, so the prepare is only a late one.

It would have been simpler to refuse the lock and keep the runs that the walk had learned. But a node remembers only 4,096 runs, so a range with more live keys among its hidden ones would never be validated.

**The tests.** The two in `testing/sim/tests/holes/hidden_rows.rs`. The step shrinks with the pages, so random seeds take this path.

**The cost.** The write still waits for the whole walk, if a majority has to make it.
