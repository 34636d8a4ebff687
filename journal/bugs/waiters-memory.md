# Waiters for a lock kept whole pages

**How it showed.** Four thousand `Lock` calls that waited in one queue took their node to 1.6 GiB, and it grew with each further one.

**The cause.** A waiter keeps three entries of its last read. They were slices of the replica's reply, and so kept all of that alive. No budget knew of it.

**The fix.** The waiter copies them. Three thousand waiters now take 111 MiB in place of 1,309.

**The test.** `a_waiter_does_not_keep_the_page_that_showed_its_place` in `crates/etcd-api/src/queue/waiter.rs`.

**The cost.** None.
