# A copy on a slow link began again for ever

**Who found it.** A model testing leaves at 363cd6d6.

**How it showed.** The only spare had `--link-mbit 2`, and a member with 15 MiB got SIGTERM. After three minutes the spare had fetched 42 MiB, and the leaver still ran.

**The cause.** A source keeps its tombstones for ten seconds after a pull or a ping. A copy that waited longer for its own bandwidth sent neither.
The group then collected what the copy needed, and it began anew.

**The fix.** The candidate already answers each renewed invitation by saying that its copy advances or waits for the line. It now tells its source too, which renews the pin.
So a pin ends with the offer, and needs no new timer.

**The test.** `a_leave_ends_although_the_pulls_of_its_copy_are_far_apart`.

**The cost.** One small message a tick for each copy. A copy that is paused for a more urgent one still loses its pin, and may begin again afterwards.
