# Full disks ended leases

**The problem.** Disks at their last stage refuse renewals, but serve reads, and a countdown stops only when reads fail. So every lease came due, and ended as soon as there was room to close it. That broke
promise 46. It was found by reading, and shown by `leases_outlast_a_time_in_which_most_disks_are_too_full_to_renew_them`.

| option | why it was or was not taken |
|---|---|
| Let renewals use the last room | That is kept for restarts. |
| Put each member's room into its heartbeats, and stop counting without a majority | A node that has lost its seat counts on for three minutes and hears no heartbeats, and full disks give their seats away. |
| Report it as a backlog | Taken first, and not enough. A node does so when a renewal finds no room. A replica that found none to close a lease also ended no other until its report was written; that part is gone. |
| Write a probe row at every scan | Ten commits a second in an idle ring, for each segment with a short lease. |
| A replica that has refused a renewal refuses closings for a while | It forgets at a restart, and its successor never knew. |
| **Ask the members at every scan** | Taken. |

**The wrong guess.** A report needs room itself, so it raced with the closing of a lease that came due just as room returned, and it died with its node.
`a_lease_that_comes_due_just_as_room_returns_has_its_whole_time` showed that.

**The design.** Beside each scan's reading of the leases' own rows, the scanner asks a majority of the renewals' segment whether they have room. Without a majority's yes, the scan counts
as an outage. So a lease ends only on evidence that it could have been renewed, and a lost message only puts its end off. That costs three small requests for each scan that
finds an open lease, and no write. The question covers the time since the last one, since a long lease is scanned only every 15 or 60 s
(`a_renewal_that_finds_no_room_between_two_scans_keeps_its_lease`). Only a disk's last stage says no. A quota and the earlier stages take renewals, so leases end on time there and give their room back.

That test failed the first version, in which only the refusing node remembered a refusal: full disks give their seats away. So a learner inherits the time of the last refusal from its sources.

**Jumps of the ring's time.** The question first named a span, which the members counted back on the ring's clock, so a jump hid a refusal. The node's report was thought to cover that, but its age went by
the same clock, so a jump hid any backlog as well. Now the question names the last scan's timestamp, and a scanner takes the jumps that it has seen off a report's age.
To count every jump as an outage would be simpler, but would make leases a minute late. The tests are `a_jump_of_the_rings_time_hides_no_lack_of_room` and `a_jump_of_the_rings_time_hides_no_backlog`.

**What stays.** The time of a refusal is kept in memory. If a lack of room begins and ends between two scans, and all who know of it restart meanwhile, only the node's report tells of it.
