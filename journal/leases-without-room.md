# Full disks ended leases

**The problem.** Disks at their last stage refuse renewals, but serve reads, and a countdown stops only when reads fail. So every lease came due, and ended as soon as there was room to close it. That broke
promise 46. It was found by reading, and shown by `leases_outlast_a_time_in_which_most_disks_are_too_full_to_renew_them`.

| option | why it was or was not taken |
|---|---|
| Let renewals use the last room | That is kept for restarts. |
| Put each member's room into its heartbeats, and stop counting without a majority | A node that has lost its seat counts on for three minutes and hears no heartbeats, and full disks give their seats away. |
| **Report it as a backlog** | Taken. A node does so when a renewal finds no room. A replica that finds none to close a lease ends no other until its report has been written. |

**What stays.** A lease that first comes due between the return of room and the next report can still end.
