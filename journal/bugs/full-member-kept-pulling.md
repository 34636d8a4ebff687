# A full member of an idle ring fetched the same rows for ever

**Found** by a model testing the core at 363cd6d6.

**How it showed.** With no client at all, a member with `--link-mbit 10` fetched 32 to 35 Mbit/s.

**Cause.** Anti-entropy failed for lack of room after its first chunk, which is never throttled, and began again within a second.

**Fix.** After such a round the next waits for 30 s, and until another member has resolved more. It begins at once when there is room.

**Test.** `a_full_member_of_an_idle_segment_stops_fetching`.

**Cost.** A full member may learn 30 s later of a delete that its coordinator could not give it.
