# A renewal that failed over JSON had the status 200

**How it was found.** It showed on real processes.

**How it showed.** Without a majority, `/v3/lease/keepalive` answered with the status 200 and a line with an error. etcd gives 503, and a client that goes by the status took it for a renewal.

**The cause.** Every JSON stream sent its status at once.

**The fix.** A stream waits up to ten seconds for its first response, and takes its status from that. A renewal ends within five. The same holds for `/v3/watch` and `/v3/election/observe`.

**The test** is `a_renewal_that_fails_has_the_http_status_of_its_error` in `crates/etcd-api/src/outages.rs`.

**The cost.** The head of a JSON stream that has nothing to say, such as that of an election without a leader, comes ten seconds later.
