# A refused `Lock` left a lease behind

**How it was found.** It showed on real processes.

**How it showed.** A `Lock` or `Campaign` without a lease, for a name outside the certificate's prefix, got "permission denied". Each such call added a lease for a minute.

**The cause.** The key that is checked ends in the lease's id, so the lease was granted first.

**The fix.** The id is drawn first, then the call is checked against the rights and the limits, and only then is the lease granted.

**The test** is `a_lock_that_is_refused_grants_no_lease` in `crates/etcd-api/src/outages.rs`.
