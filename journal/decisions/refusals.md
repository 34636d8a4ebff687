# Counting refusals by their reasons

**The problem.** Five controls could tell a client that the ring was overloaded, and one counter covered them all. A replica
whose queue of parked reads, deferred prepares or fence readers was full dropped the request and counted nothing. This was
found by reading the code. An operator could not tell which limit to act on, and we could not tell which controls ever act.

**The options.** The reason could travel inside `Refusal`, which would let the compiler check that each refusal has one. But
`Refusal` says what a client may conclude, and a replica's refusal never reaches a client. The reasons could be further kinds
of `Event`. But the random runs must reach every event, and they do not fill queues of thousands.

**The choice.** `RefusalReason` is an enum of its own, counted beside the events. The core makes each refusal for overload or
unavailability from a reason. The memory budget of the client port counts its own two, and `/metrics` adds them together.

**What the counts showed.** `torc-sim run --seeds 600` gave these, and zero for every other reason:

| reason | count |
|---|--:|
| `deadline` | 16,326 |
| `replica_fence_backoff` | 15,780 |
| `replica_load_shedding` | 1,933 |
| `load_shedding` | 1,234 |
| `outcome_unknown` | 678 |
| `stopping` | 479 |

So these random runs never refuse a request at the concurrency limit, for a stalled segment, or because a queue is full.
That says that their load is light. It does not say that those controls are needless.
