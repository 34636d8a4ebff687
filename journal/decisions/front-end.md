# The two ends of a call

A node has about 90 µs for an operation, and the benchmark shares its machine. So what does it cost to get a gRPC
call from the socket to the protocol and back, and what does it cost to offer one and check its answer?

All figures are from a 32-core virtual machine that was busy with other work, on cores set aside for the run.

## The server

Three front ends stood before the same ordered map in memory, on one thread that rested 1.7 ms between turns, as a
busy node does. They were offered the mix at 3,400 operations a second, which is one node's part of peak on a ring
of 25. The figures are the whole process's CPU, with the map and the kernel, in three alternating runs.

| | µs an operation |
|---|---|
| hyper, axum and tonic: a task for each call, and a write for nearly each answer | 41, 43, 47 |
| **`h2` alone: one task for a connection, one write for a turn** | 37, 38, 35 |
| HTTP/2 by hand on an HPACK crate, without flow control or any check of the peer | 30, 30, 28 |

`h2` alone is what is kept. Writing HTTP/2 by hand would save 7 µs more, at the most: the trial left out all that
makes the protocol hard, and at 120,000 operations a second it overran the client's window and lost its connections.
That is too little for a second implementation of a protocol that faces the network. It is the next step if a
node's other work ever falls to some 50 µs.

On a ring of five at 12,000 operations a second, the runs that kept up took 278, 299 and 256 µs an operation
before, and 268, 257 and 233 after. Seven further runs, four before and three after, fell far behind (11 to 66% on
time), and one after reached 94%. The generator itself ran 8 to 213 ms late in the seven, so they probably show
the machine's other work. An idle node still takes 14 MB.

Wrong guesses:

- *The layers are the cost.* By a profile, hyper, axum, tower and tonic together took under 3 µs, and `h2` with its
  header maps 13. As much was gained from fewer system calls: `h2` flushes after every message of more than 256
  bytes, which `grpc::Cork` now holds back.
- *Any HPACK crate will do.* With `loona-hpack` the version by hand took 63 µs, far more than tonic. The figures above
  are with `httlib-hpack`.

Values are copied twice on the way out, into the message and into the connection's buffer, so that many answers fit
one write. A cancelled call is not stopped, since the protocol would carry on with it anyway; it keeps its place
among the connection's 8,192 until it ends, so cancelling is no way around that limit.

## The benchmark

Against the map on 25 ports, with 200,000 articles and every answer checked:

| | cores | offered a second | µs an operation | 99% sent within |
|---|---|---|---|---|
| tonic, every thread to every node | 3 | 85,000 | 47 | 13.8 ms, and 5% on time |
| `h2` and a cork, each thread to its own part of the nodes | 3 | 85,000 | 25 | 3.1 ms, and all on time |
| the same, reads only | 4 | 255,000 | 12 | 1.9 ms, and all on time |

Pages make the difference between the last two: the mix has ten entries an operation, and each is compared byte for
byte. The whole mix at 255,000 would take some six cores, and has not been run. Against a server that queues
rather than refuses, so that 255,000 operations were in flight, the four cores sent up to 40 ms late.

Giving each thread its own nodes also spares the nodes, which read and write one connection where there were eleven.
So figures from before this change compare with later ones only if both are taken with the same `torc bench`.

### One data set, several processes

The checks rest on a ledger that knows every write. Processes at three sites cannot share one cheaply.

- *Send every write to every process.* That needs a channel beside the store, and its delay would blunt the checks.
- *Judge merged histories afterwards.* Twenty minutes of peak are 100 million operations, with a billion entries.
- **Let each process edit only its own articles.** Its ledger is then complete for those. Of the others it knows what
  it has read, which is nearly everything within milliseconds, because all read recent changes.

The last is kept; [the benchmark's page](../../docs/performance.md#the-benchmark) says what it leaves unchecked. The same listing lets a
later run pick up a data set without loading it again. A third of 3.3 million small articles, 6.6 million keys, was
loaded into the map in 29 s; with its audit, that took the benchmark 24 s of CPU and 1.1 GB.
