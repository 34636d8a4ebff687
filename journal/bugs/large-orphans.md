# A large transaction stayed locked for minutes after its coordinator's death

**Who found it.** A model testing overloads at 363cd6d6.

**How it showed.** One transaction overwrote 10,000 keys of 750 bytes over links of 100 Mbit/s, and its node was killed after the answer. The keys were unreadable for one or two
minutes, and the recovery filled every link. The promise is ten seconds.

**The cause.** The votes and the decision named every overwritten key, with its creation and its version number. So each step of a recovery moved megabytes, timers repeated those steps, and
the links dropped the decision that would have ended it.

**The fix.** Beyond 64 KiB, that metadata is logged with the writes in the intents, and the votes name only the keys for which the intents are wrong. A transaction that has read its keys knows it
beforehand. A blind one learns it from its locks, and exchanges those at once for new ones, with the same upload. The corrections keep one busy key from making it do so again and again.

Two other ways were worked out and not built. Without repeats, a recovery would still send the votes to each manager three times, which takes over ten seconds at 20 Mbit/s. To name keys by
their places breaks when a split cuts a part.

**The tests.** `testing/sim/tests/coordinator_crash/many_keys.rs`, and `votes_correct_what_an_intent_has_logged_of_a_key`. The limit shrinks with that of uploads, so random seeds take this path.

**The cost.** A blind overwrite of over 64 KiB of keys takes one more round of locks, and logs its intents twice. An intent has a new kind of write, so the disk format is 12. Older records are read as they are.
