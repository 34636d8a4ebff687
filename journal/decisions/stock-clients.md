# What stock clients needed

**Any `:authority`.** `h2` resets a stream whose authority is no host name. The first fix overwrote three known prefixes in place, and so missed gRPC's C core and Go's client 3.5.0. Overwriting in place cannot be general,
since a Huffman-coded value may be longer than its text, and a larger entry would be evicted from HPACK's table too early. A fork of `h2` would have to be maintained. So every block of headers is now walked without decoding, and each authority becomes one letter.

**A quiet watch of a prefix** was cancelled as compacted when its node restarted, because its client resumes from its last event.

| option | outcome |
|---|---|
| Send notices of progress unasked. | Not built. Go's client hands them to programs that never expect a response without events. |
| Each segment remembers its latest collected deletion. | Not built. One released lock anywhere in the segment spoils it, a small ring has few segments, and every copy and merge would have to carry it rightly or a change would be skipped. |
| The node writes down in the ring what it would have told the client. | Built, in the API's layer alone. It is exact for the range, and a lost note only brings the old error back. |

It costs a read and a write for each quiet range every 37 s. It does not help a client that stays away for longer than the history. Go's client resumes a watch without events *at* the revision of its creation, so a note takes that one in.

**Requests for progress** took 2.9 s while the feed read from a peer whose own reader slept. Passing the wish up the tree would need a new field and a way to replace a waiting request. The feed now leaves the tree if it is asked for progress
and has had no batch for 100 ms.

**Bytes limit a transaction.** With the limit of 1,024 operations simply raised, three places were quadratic: the check for a key that is both put and deleted, the search for joined queues, and laying a transaction's writes over each of its range reads.
The first now uses a set. The others concern only operations on ranges, so their number times that of all operations keeps the old bound of 2^20. An operation of two bytes takes hundreds once decoded, so it is charged to the connection beforehand.
On loopback, 10,000 puts took 0.2 s over gRPC and JSON alike, and 32,000 took 0.35 and 0.46 s (one run each).

**Advice.** Go's client and Kubernetes compare etcd's error texts exactly, so a limit cannot be appended to them. It goes into a header.
