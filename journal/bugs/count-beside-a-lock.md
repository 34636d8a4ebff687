# A count of healthy keys timed out while another range had no majority

**Who found it.** A model testing reads at 363cd6d6.

**How it showed.** Once a lock in a healthy segment had outlasted the history, counts of its other keys managed 5,000 keys a second.

**The cause.** The lock holds every replica's resolved timestamp back, while the list of recent keys reaches back only as far as the history. So the count asked for a replica that had resolved more than any had. All declined, and it waited out a timeout for each page.

**The fix.** Each list of recent keys says how far its sender has resolved. If none has got far enough, the majority counts and compares digests, as it already did for too many recent keys. After any timeout, 64 pages are read before replicas are asked again.

**The test** is `replicas_count_healthy_keys_beside_a_lock_that_has_outlasted_the_history`.
