# No repair ended while syncs took seconds

**How it showed.** In the simulator, one of three members was destroyed. If every sync took 1.8 s or more, the group often stayed short of a member for as long as anybody watched.
Once a candidate [waited for its own disk](forgotten-candidacy.md), it was enough that the spares' syncs took 2.6 s.

**The cause.** Each phase of a change of view had a fixed deadline, and a new ballot needs all its syncs again. A candidate also took any sync of over two seconds for a hung disk, and declined.

**The fix.** Both limits grow with the time by which the node's last sync exceeded 500 ms. They decide only when to try again, and never what is safe.

**The tests** are `a_candidate_whose_syncs_take_three_seconds_gets_its_seat` and `a_repair_ends_although_every_sync_takes_two_seconds`. Both failed before.
With every sync at 2.6 s, eight such repairs took under a minute each.

**The cost.** A proposer whose disk has just stalled waits up to 14 s longer for a phase that cannot succeed.

**What was left**, until [a later change](stuck-seats-and-timeouts.md). With every sync at 3 s, most repairs still had not ended after 150 s. A proposer also knows only its own disk, so one with a fast disk allows nothing for slow members.
Both lie far beyond the 500 ms that [the assumptions](../../docs/promises.md#assumptions) name.
