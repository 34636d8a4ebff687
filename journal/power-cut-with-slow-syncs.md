# A power cut with very slow syncs

**How it shows.** Nine real processes under load lose power together with 200 commits in flight, and every sync takes 440 to 500 ms. From when all nodes listen again, the keys of those
commits could not be read for 10.0 to 12.7 s, in each of five such cuts. With syncs of up to 330 ms it took at most 8.5 s, and at 347 ms it once took 10.0 s. If only the coordinator dies, it takes less than 5 s.
`torc-lab audit --seed 17 --duration 4m --faults orphans-in-blackout` repeats this.

**The cause.** The time grows by about 18 times the time of a sync. The nodes log their start, hear their witnesses, choose a view, catch up and only then recover, and each of those steps
waits for some syncs. The witnesses, which keep [a former view from coming back](revived-views.md), added to that.

**What was tried.** [Rival recoveries and rival views](recovery-duel.md) no longer outbid each other, one member gets the new view for all, and a repeated promise takes no sync. That brought
the simulator's ring of nine below 8 s at 500 ms. It did not suffice on real processes, where the nodes also have other work. Overlapping the remaining steps has not been tried.

**The test.** `fifty_edits_are_resolved_in_time_after_a_power_cut_with_syncs_of_900_ms` in `testing/sim/tests/coordinator_crash/duels.rs` is expected to fail. The simulator needs slower syncs
than real processes do to show it.
