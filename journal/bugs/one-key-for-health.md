# One range's outage failed every health check and request for progress

**Found by** a model testing recoveries, and one testing the clients' side, at 363cd6d6.

**How it showed.** One of twelve segments lost its majority. All nine running nodes then failed `/health`, and watchers of healthy keys heard no progress.

**The cause.** Both read one fixed key.

**The fix.** A health check that has not succeeded after 300 ms also tries up to eight other segments, and passes if half are served. One was enough at first, until a model testing the fix saw nodes pass that could read one segment in eleven. A request for progress reads a key that its stream watches. `Status`, and a request for progress on a stream without watches, fall back on the node's clock if it is healthy. `Compact` still reads the first key, since it needs every segment anyway.

**The test** is in `crates/torc/tests/faults/lost_range.rs`, one for each.
