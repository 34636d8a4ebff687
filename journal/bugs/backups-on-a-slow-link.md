# A full backup never ended on a slow link

**How it was found.** It showed on real processes.

**How it showed.** Over 20 Mbit/s, a backup of 60 values of 1 MiB fetched 757 MB, saved 8 keys, and failed after five minutes.

**The cause.** The first page asks for 32 keys, whatever their size. Each attempt had ten seconds, and the next one asked for the same again. The writes of a restore had the same limit.
Only [the follower's watch](follower-on-a-slow-link.md) had been mended.

**The fix.** Whenever an attempt of any call runs out of time at [a node that does not seem dead](commands-and-a-dead-site.md), the next gets twice as long, within the five minutes of the whole call. A read then also asks for one key only, and pages grow again from there.

**The test** is `large_values_are_backed_up_over_a_slow_link` in `crates/torc/tests/copy/links.rs`.

**The cost.** A command that meets two nodes in a row that are alive but cannot serve waits 30 s for them in place of 20.
