# One fault leaves a ring of small segments dead

**Who found it.** A model testing overloads at 363cd6d6. **It is still open.**

**How it showed.** Thirty idle processes on one core, with `--segment-kib 32`, answer next to no read after a site has been paused for ten seconds.

**The causes.** Five nodes hold nearly all of some 700 segments, since the balancer moves no slight seat. Nothing bounds the jobs that they begin at once, or
repeat after a timeout, so their queues stay longer than the timeouts.

**What was tried in vain.** Three changes were built together, and none was kept.

- A window for catch-ups and changes of view that had failed once: 16, plus one for each success, halved at a failure.
- At most 16 invitations a tick to thin seats that had been offered for three seconds.
- Seats of a quarter of the largest segment counted as worth moving.

Both stories below passed with them. The real ring still answered only 2 or 3 of 20 reads after two minutes, against none without them, and none after a kill of all.
That was one run each, of a build with assertions on a crowded machine. The moves alone filled the core before any fault, and had shifted about 5% of the seats
when it came. With 16 KiB segments they stopped the idle ring in one run of two.

A profile of the five full nodes was flat. Its largest named parts were the tick, `load_of_seats`, `on_heartbeat` and `next_job`, which grow with the seats and not with the jobs.
So the next attempt should spread the seats while the data comes in, and let the tick slow down under a standing queue.

**The tests.** `a_node_tries_only_a_few_failed_catch_ups_again_at_a_time` and `small_segments_are_spread_over_the_nodes` are expected to fail. They show the two causes, not the collapse.
