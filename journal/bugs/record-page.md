# A page of records that was too large to send

**Where it was found.** In commit `fd46961`.

**How it showed.** One of five nodes was stopped while a client overwrote 1,000 keys 800 times. The node came back and never voted, nor did
any member that restarted after it, so three restarts took the range down for good. The logs said "dropped a packet of 88778785 bytes".

**The cause.** A transaction record names every key that its transaction overwrites, and records are collected only while all members
vote. A page of them was limited to 3,072 records, but not in bytes, and the transport drops a packet above 64 MiB. The learner asked for the
same page for ever. All retained commits went in one page. And the outbox, which closes a packet by the weight of its messages, gave
most kinds of message no weight.

**The fix.** Pages of intents, retained commits and records are limited by their encoded size, and retained commits have a cursor of
their own. A message weighs what its encoding does, whatever its kind. A sequencer's report, which can hold any number of decisions,
is cut into several.

**The tests.** `holes/large_records.rs`. The simulator now fails any run in which a node sends a packet that the transport would drop.

**The cost.** The wire format has one more kind of cursor. Each message is measured once before it is encoded.
