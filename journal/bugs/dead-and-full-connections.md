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

## The fix was too patient with stuck connections

**Who found it.** A model comparing the new code with release 0.2.0 found two regressions. When a node's line lost its packets of over 1,400 bytes, one large put in ten seconds made half of its small puts fail.
And after a firewall had forgotten idle connections, a put of 200 KB took 8 s, or over 16 s beside nodes of 0.2.0. That release failed no small put, and took 2.5 s.

**The cause.** Both times the peer was still heard, in the first case on the same connection and in the second on another lane. That was taken as the sign of a full link, so only the two slow cases applied.

**The fix.** There is a fourth case: TCP's oldest packet has timed out three times in a row, and the link is not full. On a full link many connections lose packets and get them through later, which never happens in a black hole.
So the link counts as full while two of the node's connections have recovered from a loss within five seconds. A peer that does not read causes no such timeouts. The rule needs no receipts, so it also works beside 0.2.0.
The amount of traffic would have been a simpler sign, but would have left a busy node with both regressions.

| | before | after |
|---|---|---|
| wrong MTU: small puts that failed, of 250 | 135 | 0 and 0, or 1 beside 0.2.0 |
| forgotten connections: the large put | 8 s | under 0.1 s, also beside 0.2.0 with TLS |
| the same, after six quiet seconds | not run | 2.0 s, also beside 0.2.0 with TLS |
| full link: connections that the kernel aborted | 0 | 0 and 0 |
| full link: ends of connections that were opened, less those still open | 0 | 0 and 2 |

The ring behind the forwarders still served again.

**The tests** are `connections_that_lose_every_large_packet_are_stuck_although_they_bring_the_peers`, `a_forgotten_connection_is_stuck_although_another_lane_works` and `no_connection_is_stuck_until_the_link_has_ceased_to_be_full`.
They give the rule made-up counts. Only the finders' scripts have tried it with the kernel's.

**The cost.** Each look asks the kernel for the connection's state. A node that also loses packets at random takes its link for full, and is as slow as before. A lone connection on a link that others fill can be replaced needlessly, as in 0.2.0.
