# Streams and connections held memory that no budget counted

**Found by** a model reading the journal at 363cd6d6, and by the model that tried each kind of call after fixing [the budgets](budgets-together.md).

| what a read-only client did | the node's peak | the cause | the fix |
|---|---|---|---|
| 400 unread streams, each asking for 70 watches with long keys and 50,000 filters | over 2.6 GiB | A stream queued 64 requests for nothing. | Each is charged, and none is taken behind one that found no room. |
| Tens of thousands of idle watches, renewals or observers | 1.8 GiB, where the spare memory stopped it | A stream was charged 2 KiB like any call, and its future held its state several times. | The state is boxed, and charged by its type's size. |
| 500 connections, each with one burst of as many calls as it was offered | 1.3 GiB | `h2` keeps the room of a burst until the connection ends. | That is counted. Beyond half the budget, the connection that keeps the most is closed. |
| A body in 170,000 frames of one byte | 6 MiB for each connection, and 43 by `h2`'s own bound | `h2` queues all that has come before it hands any frame over, and keeps that room too. | It reads 32 KiB at a time. |
| Hoarding on very many connections | | Each looked modest, so an honest slow reader was closed in their place. | The connections of one certificate, or else of one address, count together when one is chosen. |

The same went for a plan of a presplit whose caller had hung up while its range could not be looked up: a hundred took 489 MiB. Those now share 16 MiB until they end.

**The tests** are in `crates/torc/tests/memory/streams.rs`, with `connections_cannot_all_keep_the_room_of_their_bursts`, `a_hoarder_gains_nothing_by_many_connections` and `plans_whose_callers_have_hung_up_do_not_pile_up_while_the_ring_is_away`.

**The cost.** A node takes fewer streams. If over 36 connections have each had 8,192 calls at once, some are closed although they are honest.
