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

**Restarts.** The time of a refusal is kept in memory. If a lack of room began and ended between two scans, and all who knew of it restarted meanwhile, the lease ended
(`a_lack_of_room_is_not_forgotten_when_all_who_know_of_it_restart`).

| option | why it was or was not taken |
|---|---|
| Log the refusal | It would be exact, but it writes and syncs just when the disk has no room. |
| Every member starts as if it had just refused | One that catches up from three that kept running knows better. |
| **A source that has not caught up in its run reports a refusal at its present clock** | Taken. It is the rule that ceilings already follow for lost read marks. |

Alone, that would break promise 45. A restarted member is often one of its own sources, and a question covered up to a minute, so three restarts a minute would keep a long lease for ever.

**Outages between two scans.** Thinking about that minute showed a plainer gap. A lease of half an hour or more is scanned every 15 or 60 s, so a partition that began and ended in between was not seen at all,
and a node gives up its report after three seconds (`an_outage_between_two_scans_leaves_a_long_lease_its_minute`). One change mends both. A resting scanner already looked at the ring's clock every two seconds, and now
it asks for room at each look. So restarts count only if a majority catches up within about three seconds (`a_lease_ends_on_time_although_most_members_restart_in_turn_between_any_two_scans`).

A look that fails counts like a backlog: it leaves each lease a minute from then, and takes nothing else back. To count it like a failed scan would make a long lease three rests late at each hitch.
The cost is three small requests every two seconds for each scanner with an open lease of two minutes or more.

**What stays.** An outage of under three seconds can fall between two looks, and then only the node's report tells of it. A lease does not end while its segment has an outage in every minute, as promise 46 demands.
