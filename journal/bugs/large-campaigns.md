# `Campaign` refused a value of over 64 KiB

**How it was found.** It showed on real processes.

**How it showed.** Over gRPC, a `Campaign` with a value of 70,000 bytes got `OutOfRange`. etcd takes it.

**The cause.** `Lock` and `Campaign` were read like the requests of a stream, which never have a value.

**The fix.** Both are read like any other single request, with its limits of size and time. They still notice when their client goes away.

**The test** is `a_candidate_may_have_as_large_a_value_as_any_key` in `crates/torc/tests/leases/locks.rs`.
