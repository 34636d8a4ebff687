# The connections to peers had no common budget

**How it showed.** 300 peers that were each part of the way through a large packet took a node past 2.5 GiB within seconds.

**The cause.** Each connection could hold a frame of 64 MiB while it was read, and the inbox was bounded only by its 1,024 packets. In the other direction each outbox could hold 32 MiB,
and as much again while that was written. Nothing bounded the sums.

**The fix.** A frame of more than 64 KiB needs room in a budget of 128 MiB before it is read, and keeps that until the driver takes the packet (`transport/inbox.rs`). A peer that pauses for a second
within such a frame loses its connection, but only if others wait for room. The outboxes share 256 MiB, and each may hold half as much as is still free (`transport/outbox.rs`). Beyond that an
outbox takes only 64 KiB, so heartbeats still leave. Dropping or delaying a packet is always safe, since the network may do the same.

That budget let a few peers on slow lines hold all the room for as long as their frames took. The large frames of healthy peers waited meanwhile, and so did the heartbeats behind them. So if others wait, a
frame that has taken a second moves to a second budget of 128 MiB. If that is full too, its connection is closed.

**The tests.** Those in `crates/node/src/transport/memory_tests.rs`.

**The cost.** While a large frame waits for room, so do the small packets behind it on the same connection. Many peers that pause or are slow at once get their turns one second after another, and
hold up other large packets meanwhile.
