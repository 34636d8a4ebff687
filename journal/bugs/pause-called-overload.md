# A pause was called an overload

**How it was found.** One of the project's own tests found it, by failing now and then or with other seeds.

**How it showed.** On crowded cores, `the_benchmark_gives_every_miss_a_cause` failed in five of 24 runs. It pauses a majority for half a second at a time, and every late read was put down to `peer_overloaded`.

**The cause.** A peer's word that it was overloaded went before all other signs, even if the peer had then sent nothing for most of the wait.

**The fix.** An unusual silence now goes first. It only changes what a slow request's explanation says, and costs nothing. `an_overload_does_not_hide_a_pause` failed before.
