# Renewals that a node had no room to read did not keep their leases

**Who found it.** The model that wrote [the reports of waiting renewals](renewed-leases-ended.md), which brought the bug. It showed only in a test with a make-believe ring.

**The cause.** A report names its lease, and a stream was read at most 131,072 requests ahead. Repeats counted too, so a client that repeats each unanswered renewal twice a second needed only 25,000 leases to fill the queue.
Reading the code showed two more gaps. Far back in a queue, reports came every 3.5 s whatever the TTL. And they stopped after a minute, although the queue was moving.

**The fix.** Repeats take no room. While a queue is seven eighths full of different leases, the node reports that any lease of that client may be waiting. It does so only if most of the stream's recent renewals were of leases that exist,
so a flood of invented ids keeps nothing. Reports come at least three times in the shortest TTL that the stream has renewed, and go on while any of its renewals succeed.

| option, none of them built | why not |
|---|---|
| A longer queue | It only moves the border. |
| End the stream with an error. | The client would send the same renewals again, and those at the back would never be read. |

**The tests** are `a_renewal_that_waits_unread_beyond_a_full_queue_is_reported` and the three after it.

**The cost.** A client with over 114,688 leases waiting on one stream keeps every lease that it may renew, and without certificates that is all of them. Late is the safe side, and `torc status` shows it.

**What stays.** A replica keeps 262,144 reports, and beyond that forgets the older half until they are repeated.
