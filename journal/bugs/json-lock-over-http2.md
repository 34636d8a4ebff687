# A cancelled JSON lock stayed in the queue

**Found by** a model testing the clients' side at 363cd6d6.

**How it showed.** A waiter that spoke JSON over HTTP/2 reset its stream. It later got the lock, and blocked the next client for as long as its lease lived.

**The cause.** Only gRPC calls looked for a reset while they ran.

**The fix.** `Lock` and `Campaign` now do so as JSON too. A streamed answer that fails also ends with a reset, where it used to look complete.

**The test** is `a_json_call_over_http2_leaves_the_queue_when_its_stream_is_reset`.
