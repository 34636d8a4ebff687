# A wait for an overloaded peer was called a round trip

**How it showed.** `an_overload_does_not_hide_a_pause` failed with 26 of 79 other seeds. Reads that had waited 50 or 800 ms within one site were put down to `round_trip`.
It was found during the fix, by running the stories of traces with other seeds.

**The cause.** [An overloaded peer that had been silent](pause-called-overload.md) was next asked whether it had answered within its timeout. That is tripled by the overload, and raised by the very replies that a pause holds up.

**The fix.** Such a peer counts as silent once the wait exceeds its timeout or 250 ms, and otherwise as overloaded. It only changes what a slow request's explanation says, and costs nothing.

**The test** is `a_wait_for_an_overloaded_peer_is_never_put_down_to_its_distance`, which passes with each of 100 seeds. The older story still fails with 2 of 60 other seeds. In those its fifth node happens to send nothing for most of the pause, and the trace rightly says `nobody_heard`.
