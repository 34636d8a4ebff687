# Why a request was late

## The problem

The target is 99.9% on time, so the requests that matter are one in a thousand. Counters and histograms showed that
they existed, but not what they had waited for, and several entries in this journal end with a cause that was not traced.

## The options

| option | why not, or why |
|---|---|
| Spans from the `tracing` crate | The core has no clock and no I/O, and a span for every request would allocate on the path of a point read. |
| Tracing a sample of requests | A sample of one in a hundred misses nearly all the late ones. |
| A reason in every reply | It would be exact, but it changes the wire format. |
| Every request keeps a small table of times | This was chosen. |

None of the first three was built or measured.

## The choice

A request is a task that sleeps between replies and timers. Each time that it goes to sleep it names its stage, and the
sleep is charged to that stage when it wakes. The core is told the time anyway, so no clock is read. The table is a
fixed array inside the task, and is copied to the heap only if the request has taken 45 ms or is refused. That is half of
the tightest limit in the benchmark, so a late read without a trace has spent most of its time outside the node.

A task that wakes later than it asked to charges the difference to `node_busy`. Without that, a paused node would blame
the peers whose replies were lying in its sockets.

A peer's reasons are inferred from what the node knows already. If the peer's other packets kept coming, it had the request
and held the reply back, and the kind of request says why: a read waits for a writer, and an accept waits for the disk.
If they stopped, the peer or its link is at fault. If everybody's stopped, it is this node. In a large ring two nodes
exchange only a few packets a second, so a gap counts as silence only if it is eight times the usual one for that peer.

When a hedge's reply completes a round, the trace names the member that made the hedge necessary, and not the one that answered.

## What it costs

The digests of 2,000 seeds were the same before and after the core began to keep traces. Under Cachegrind,
`torc-sim days calm --nodes 15 --seconds 12 --warm-up 1` took 27.06 billion instructions before and 27.16 billion after,
which is 0.4% more. That count includes the simulator's own work, so the share of the core alone is somewhat larger. The cost of the
header was not measured. Between sites most edits take more than 45 ms, and so have one.

## What it showed

Five real nodes served 2,000 operations a second for ten seconds, on a machine that was busy with other work. Each case was run once.

| fault | missed | commonest causes |
|---|--:|---|
| none | 0 | |
| one node paused for 0.6 s | 222 | 215 outside the nodes, as is expected of requests that lie in the paused node's sockets |
| three nodes paused for 0.6 s | 1,130 | 646 outside the nodes, and at least 442 `read/peer_silent` |

`testing/sim/tests/traces.rs` makes a request late by one known fault at a time, and checks that its trace says so.

## Wrong guesses

- Each member's wait was first measured from when that member was asked. After a loss of replies, the member whose answer
  ended the wait had been asked a few milliseconds later than one that was still missing, so the trace blamed a writer
  that did not exist. After a repeat, every wait now counts from the start of the call.

## What it cannot tell

A peer that is short of CPU is never quite silent, so its late reads are likely to appear as `behind_writer`. Only a
reason in the reply would settle that, and it could come with the next change of the wire format.
