# Certificates

[Security](../../docs/use/security.md) says what there is. This says why.

## An invitation cannot know the donor's address

etcd's clients, `curl` and browsers all want the address that they dialled in the server's certificate.

| option | why not |
|---|---|
| Addresses in the invitation | A donor whose address changes needs the operator again |
| One made-up name for all nodes | `etcdctl` 3.4 has no flag for the name to expect |
| Nodes ask the authority to sign | It would have to be on line |
| **An invitation may sign one certificate below itself** | Chosen. It costs one more signature check in a handshake |

The danger is a node that signs itself an admin's certificate. So name, role and serial number are read only from the
certificate that the authority signed, and a chain that leaves open which one that is, is refused. A name constraint
keeps a node from signing for other people's host names. The chain was accepted by `etcdctl`, `curl`, Python's `ssl` in
strict mode, `grpcio`, Node's `http2` and Chromium.

## Revocations travel in the transport

As a key in the ring, the list would be out of reach just when a range is down, and every node would have to poll it. As
a message of the protocol, it would teach the simulator about certificates. Instead, two small notices share the peers'
connections. On 100 nodes of one overloaded machine, all 99 others had a new list within 174 ms of the first.

## Limits evict, and do not refuse

A plain cap on connections lets whoever fills it shut everybody else out. So the newcomer always gets a seat, and the
address with the most loses one. Memory works alike: a connection may grow while it holds less than is free.

| attack on one node | what happened |
|---|---|
| 7,000 abandoned handshakes a second from four addresses | 38% of a core, 54 MB; `/health` took 60 to 660 ms |
| 32,000 a second | 81% of a core, 54 MB; 30 to 300 ms |
| 1,000 reads of 1.5 MB at once, never read | 333 MB |
| Connections that each open 8,000 calls and read nothing | 2.1 GB at 200, and rising |
| The same, once later connections were offered fewer streams | 1.2 GB at 200, and at 600 |

The fourth row was a wrong guess: that charging for calls is enough. `h2` keeps room for refused streams as well.

## What it costs

TLS runs inside a connection's own task. rustls reads 4 KiB at a time, so a shim reads all that has come. Under
`strace`, a node made 1.12 writes for each packet that it sent in plain text and 1.13 with TLS, and 0.71 and 0.67 reads
for each that it received, its clients' traffic included.

Two rings ran side by side, one with TLS, in the development profile, on cores that other work overloaded several times:

| | plain | TLS |
|---|--:|--:|
| 9 nodes, 4,000 a second: server CPU an operation | 298, 260 µs | 321, 267 µs |
| 60 nodes, 1,000 a second: all CPU from the start, with some 2,100 handshakes | 39, 35 s | 44, 50 s |

Latencies there say little, since both rings starved. But at 60 and 100 nodes the ring with TLS starved worse nearly
every time. A first packet to a peer waits one more round trip, and a young ring makes many connections.

Two defaults were slow, and both were P-384: rcgen's keys, and the first choice of key exchange in rustls's `ring`
provider. Leaving the second took a client's handshake and one request from 1.56 to 0.8 ms of the node's CPU.
rustls marks that provider as deprecated, because it has no post-quantum exchange. `provider()` is the one place to change.

## Prefixes

A bot's certificate could overwrite the whole site, and any donor could run `torc backup` with an invitation.

We put the prefixes into the certificate rather than into a table in the ring, as etcd does with its users. A table could be
changed without a new certificate, but every node would have to read it before answering, or act on an old copy.

The prefixes are alternative names, which `openssl` can show. That alone would fail open, since a node of the release before
ignores those names and would grant the role for all keys. So the role's own field says `read-write limited`, which such a
node cannot parse, and it refuses the connection. The check looks at the translated transaction and not at etcd's messages,
so gRPC and JSON share it, and so does the hidden read behind `prev_kv`.
