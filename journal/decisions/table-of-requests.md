# One table of requests, and one inbox

## The problem

A model that reviewed the code at 5a8072a8 added a kind of request as a trial. The compiler objected once, at the handler. Eighteen other functions chose the request's cost, priority, prefetch and so on by a wildcard, so a mistake would have shown only under load.

## What was done

- **`Request::traits` has a row for every kind**, and neither a wildcard nor a default. It replaces the lists that said who may answer, what is shed, what takes the liveness lane, what waits for the witnesses, how far a request walks, what it weighs, which keys it reads, and what a trace blames. The prefetch stays a function of its own, since each of its arms is code, but it has lost its wildcard.
- **One `Inbox` owns the five queues**, and one file moves a request through them.
- **The check for room is a call of upkeep.** It had been a read at a magic timestamp, with the real timestamp in its row limit.

The digests of 150 seeds were the same before and after, and so were all the counts of `torc-count`.

The review had guessed that the table and the inbox would save 300 lines. They added about 200. A wildcard is the shortest way to say something of forty kinds, and that was the trouble with it.

## What was not done

- **The queues were not merged into one.** Each waits for something else: an upload, a turn's budget, a sync, the witnesses or a load. One queue would change the order in which requests are served, which digests cannot check.
- **Puts, drops and bulk files did not become one `Mutation`.** They repeat the same duties, but not in the same order or under the same conditions. A drop marks its timestamp only if its tombstone is news, and a file only if it has a key in the segment. One function that kept those differences would have been a match around the three that exist. They now share only the rule of whether a replica takes a write.
- **The core still recognises the rows of leases by their prefixes.** For the caller to declare a transaction as upkeep, a flag would have to travel in prepares and be kept in intents, which changes a format on disk.
- **`Read::at` still has three magic values.**

## A search for dead code

The compiler does not report a message that is never sent or a field that is never read, if serde derives their encoding. So a script counted the uses of each public function, field, variant and tunable of `protocol` by its name. It found one tunable that nothing set, which is now a constant. The variants that nothing makes are there to read old disks. Such a search misses anything that shares its name with something else.
