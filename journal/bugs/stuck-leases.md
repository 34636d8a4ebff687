# Leases that were stuck held up all others

**Where it was found.** In commit `fd46961`.

**How it showed.** One segment had no majority, and 100 leases with a key there ran out. A lease of 3 s in healthy segments was still
there two minutes later.

**The cause.** Each of the 100 was queued again every two seconds, and each attempt kept one of 32 places for ten seconds.

**The fix.** A lease is queued once. First attempts, retries and large leases have separate lanes, and in each a newcomer goes
first (`crates/leases/src/due.rs`).

**The test** is `leases_whose_keys_are_out_of_reach_do_not_hold_up_the_end_of_others`.

**The cost.** A first attempt that takes more than two seconds is given up and repeated. A lease with more than 256 keys takes two
more reads to end, and can wait up to 30 s if eight other such leases are stuck.

## Large leases held up other large ones for minutes

A model testing [the claims](large-lease-on-slow-links.md) saw a healthy large lease end 47 s late behind 60 stuck ones. A claimed try kept one of its lane's four places for a minute or more.

Each step of such a try now first reads a key in every segment that it needs. If that fails and another lease waits for the place, the try ends. If none waits, it stays, and so finishes as soon as the range is back. A first version checked only
before the deletion, and still hung in the search for dropped keys. The test is `large_leases_whose_keys_are_out_of_reach_do_not_hold_up_the_end_of_other_large_ones`.

The cost is three more small reads for a large lease. One that has given way is taken up again when its claim has run out, which can be a minute after its range is back.
