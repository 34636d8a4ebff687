# A leave failed if writes outran the copies

**Who found it.** It was listed at 6ae10142, without a test. Writing one showed a second bug.

**How it showed.** Clients wrote nearly twice the limit on copies. With overwrites, the leaver gave up and kept its disk. With appended keys, it was still copying after 300 s, for a segment of 20 seconds' worth.

**The causes.** Once the seat had moved, only pulls from the leaver itself counted as progress, but its successor may catch up from others first. And a full copy goes through the keys in order, so it never
passes a tail that grows faster. The same would keep a repair from ending.

**The fix.** A leave advances while its successor's heartbeats say that the catch-up does. A full copy stops pausing after chunks that hold only rows written since it began, once those outweigh
all its other rows and three seconds' worth. Its bytes still count against later copies.

**What was rejected.** The source could skip keys that were created after the copy began. That keeps the limit, but changes what a full copy vouches for once old versions are collected.

**The tests.** `a_leaver_waits_for_a_successor_that_overwrites_have_outrun` fails without the first change, and `a_leaver_is_relieved_although_appends_outrun_the_copy` without either.

**The cost.** Such a tail is fetched above the limit. The node would get those writes at that rate as a member anyway. A leave beside overwrites still takes minutes, since every version in the history is copied.
