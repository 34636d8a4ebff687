# Wipes that never crossed the empty years

**Who found it.** `many_copies_are_deleted_at_once_although_the_cache_is_tiny`, which began to fail at 795c7252. It failed with two salts of six, and then all 232 copies stayed.

**The cause.** A step of a wipe searched for the first bucket of a timeline, and read that bucket and the next five. The search had to succeed again once those were loaded. Four wipes
in lockstep pushed each other's searches out of a tiny cache every time, and a search that misses moves on by six seconds, from 1970. The change that was first suspected had only altered the timing.

**The fix.** To cross a gap of over ten minutes is a step by itself, so one load that survives is enough. The story is unchanged, and passes with all six salts.

**The cost.** A wipe, and a collector after a restart, take one more step for each table.
