# Dead connections were kept, and full ones were broken

**Who found it.** At 3df282f5, a model that tried other stores' public bugs found the first half, and a model reviewing the design found the second.

**How it showed.** Five nodes stood behind TCP forwarders, and a firewall forgot the open connections once. No node took a write for 938 s, against promises 13 and 23.
And on a link of 10 Mbit/s that was merely full, the kernel aborted 51 and 80 connections between live nodes in a minute.

**The cause.** The only test of a connection was `TCP_USER_TIMEOUT`, at two seconds. A forwarder acknowledges bytes that it never delivers, and a full link or a busy reader can hold one connection up for that long.

**The fix.** Each end answers what it reads. If it has written nothing else within two seconds, it sends a receipt of five bytes. A connection is given up in three cases:

| what is seen | after |
|---|---|
| TCP gets no acknowledgement, and no connection to that peer brings anything | 2 to 3 s |
| Nothing comes back on this connection | 7 to 8 s, or a minute for copies |
| TCP cannot deliver, although the peer is heard | 20 s |

The failure detector's word would not have done. It knows nothing of the single lanes, and hears a peer whose own connection to this node works.

**The format.** A receipt is a frame in version 0, which release 0.2.0 skips like any frame in another version. So `WIRE` has stayed. The second case applies only once a peer has sent a receipt, which it does after the first frame.
A ring of three nodes of 0.2.0 and two with receipts served 412 puts, and opened no further connection in 40 s.

**The tests** are `a_connection_that_takes_bytes_and_delivers_none_is_replaced` and `a_connection_is_kept_although_its_peer_answers_nothing_or_is_too_busy_to_read`.
With the finders' scripts, the ring behind the forwarders served again after 7.6 s, and the kernel aborted no connection on the full link. That script does not count those which a node gives up by itself.

**The cost.** Each connection has a timer of one second. A partition is noticed up to a second later. A peer that is paused for eight seconds now loses its connections. The simulator's model of TCP still breaks a connection after two seconds.
