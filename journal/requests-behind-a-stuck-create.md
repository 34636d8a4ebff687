# A watch that could not begin held up its stream's other requests

**How it was found.** It showed on real processes.

**How it showed.** One stream asked for a watch from now of a key without a majority, then for a watch of a healthy key, and then cancelled an older watch. Nothing was answered until the outage ended. No answer was wrong.

**The cause.** A stream's requests take effect in their order, and a watch from now is not created until its range has given it a revision.

**The fix.** A cancellation of a watch that exists waits for at most two seconds, and is then answered out of turn. The watch's id stays taken until the cancellation's turn, so every other request ends as it would have in order.

**The test** is `a_watch_is_cancelled_behind_one_that_cannot_be_created` in `crates/etcd-api/src/outages.rs`.

**The cost.** Such a cancellation may be answered before earlier requests.

## What stays open

**Later watches of that stream are not created until the outage ends.** etcd's clients match `created` responses to their requests by order, so those cannot overtake. Nor can the stuck watch be answered first: its response
names the revision from which a client resumes it, and only its range can say which revision lies above every acknowledged write and below every later one. To refuse it would end a watch that should outlast the outage.

Requests for progress wait as well, since a notice would speak for the stuck watch too. Once 64 requests are waiting, the node reads no more of them, not even cancellations.
A client can give a `start_revision`, use another stream, or send `hasleader: true`. The test `a_watch_is_created_behind_one_that_cannot_be` is expected to fail.
