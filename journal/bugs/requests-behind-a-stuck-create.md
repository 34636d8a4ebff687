# A watch that could not begin held up its stream's other requests

**How it was found.** It showed on real processes.

**How it showed.** One stream asked for a watch from now of a key without a majority, then for a watch of a healthy key, and then cancelled an older watch. Nothing was answered until the outage ended. No answer was wrong.

**The cause.** A stream's requests take effect in their order, and a watch from now is not created until its range has given it a revision.

**The fix.** A cancellation of a watch that exists waits for at most two seconds, and is then answered out of turn. The watch's id stays taken until the cancellation's turn, so every other request ends as it would have in order.

**The test** is `a_watch_is_cancelled_behind_one_that_cannot_be_created` in `crates/etcd-api/src/outages.rs`.

**The cost.** Such a cancellation may be answered before earlier requests.

## Later watches

Later watches of that stream were still not created until the outage ended. etcd's clients match `created` responses to their requests by order, so those cannot overtake. Nor can the stuck watch be created first: its response
names the revision from which a client resumes it, and only its range can say which revision lies above every acknowledged write and below every later one.

So it is now refused, as any request for a lost range is, but only once it has kept a watch waiting for 15 to 20 s whose own range has answered. A watch that is in nobody's way outlasts the outage as before. The test is `a_watch_is_created_behind_one_that_cannot_be`.

## What cannot be mended

Go's client sends a stream's next request for a watch only when the last has been answered, so the node never learns that one waits. To refuse every stuck watch would end those that should outlast the outage, and would open etcd's double barrier.
Requests for progress wait as well, since a notice would speak for the stuck watch too. Once 64 requests are waiting, the node reads no more of them, not even cancellations.
A client can give a `start_revision`, use another stream, or send `hasleader: true`.
