# A crowd of `Lock` calls failed instead of waiting

**How it was found.** It showed on real processes.

**How it showed.** Of 300 simultaneous `Lock` calls for one name, on a healthy ring with loaded cores, 75 failed, and of 500, 356 did. They got
"nothing was changed" after ten seconds, or "too many requests". In etcd all of them wait. The lock always had one holder.

**The cause.** Every join writes the row `queue/NAME`, so they all conflict. Each call ran its own transaction at once, these kept each
other from their locks and overloaded the nodes, and a refusal went straight to the client.

**The fix.** The joins of one name [take turns at each node](../../docs/design/watches-and-leases.md#why-a-lock-has-one-holder), so the ring sees about as many as it has nodes.
A join that is refused for overload is tried up to five times more. Retries alone would have kept up the contention, and endless ones would have hidden an outage.

On five processes that shared three cores, all of 500 calls then joined, in 14 s with a development build. Without the fix, 318 of them failed there.

**The cost.** A call may wait two seconds behind one that is stuck, and an overload is reported at least three seconds later.

**The tests** are in `crates/etcd-api/src/crowds.rs`. Without the fix, `a_crowd_joins_however_long_that_takes` and `a_join_outlasts_a_brief_overload` fail.
Others there show that outages, lasting overloads and unknown outcomes are still reported.

## What stays open

After two seconds without a successful join, the calls that are lined up go ahead together, and some of a large crowd were then refused as before, until [a later change](stuck-seats-and-timeouts.md).

A client library's own mutex sends plain transactions, which take no turns.

## The libraries' mutexes

These now take the same turns. They are known by their shape: a put of a waiter's key, on the sole condition that it is absent. A put without that condition takes no turn, since it may be an update, and those need not wait for each other.
The test is `a_crowd_joins_by_the_transactions_of_its_library`.

On five processes that shared three cores of a busy machine, 300 to 346 of 500 such transactions joined within ten seconds, in three runs. Before, 161 and 172 did, in one. Joins still commit one after another, so a large crowd needs a long deadline.
