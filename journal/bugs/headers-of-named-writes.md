# A named write ignored two headers

**Found by** a model testing the clients' side at 363cd6d6.

**How it showed.** With `hasleader` it did not get "no leader". A name that a JSON client sent as gRPC metadata, in `Grpc-Metadata-torc-request-id`, was ignored, so a repeat ran again.

**The cause.** Named writes map their errors in a place of their own, and only the plain header was looked up.

**The fix.** Both headers are heeded.

**The test** is `a_named_request_runs_once_and_every_attempt_gets_its_outcome`, and for `hasleader` one in `crates/torc/tests/gateway.rs`.
