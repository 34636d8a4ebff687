# A candidate forgot its proposal in a power cut

**How it was found.** The simulator's random runs found it.

**How it showed.** In seed 3000337, on an unfinished change, a range stayed without voters, and witnesses objected to three of its five members. Only two of them had been rolled back.
The third had proposed itself for a seat and lost power, and its view was [finished late](late-views.md).

**The cause.** A candidate notes the run in which it proposes itself, so that it keeps that run on its list, and does not leave with its proposal open. But it sent the proposal before the note was durable.
After a power cut and some restarts, an honest disk lacked the run that the late view seated, and passed for an old copy.

**The fix.** The candidate asks no member to accept until the note is on its disk. That sync runs beside the first phase, which waits for the members' disks anyway.
A candidate whose disk hangs would then have kept its offer for ever, which three existing stories showed. So such a node declines, and seats are offered first to nodes whose disks are not slow.

**The test** is `a_candidate_that_loses_power_is_not_seated_in_a_run_that_it_forgets`, which failed before. The seed's own schedule has changed with the protocol, so it could not be run again.

**The cost.** A candidate whose disk is slower than the members' takes its seat that much later, and one whose disk hangs does not take it.
