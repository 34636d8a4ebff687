# Moves by choice weakened groups

**Who found it.** Three models at 3df282f5: one reviewing the design, one testing moves and repairs, and one running the tail on 72 machines.

**How it showed.**

- Two leavers, or two returning holders, took a group to three voters with every node running.
- Balance kept giving seats to a node that had just been evicted as stuck, since that was the emptiest. Some group lacked a voter for nearly all of 30 minutes.
- A leave gave one site a majority, because the right node had just declined for being busy.
- An idle ring moved the seats of tiny segments 8 to 29 times a minute, for ever.

**The cause.** Each kind of move had its own test of whether the group could bear it, and the only common rule was that three voters stay. A decline meant the same whatever its reason. Alignment gave a seat to any outsider, whether or not that helped.

**The fix.** `next_views` refuses a move by choice unless all the other members have promised as voters. The steward asks the same before it offers, so that no copy is made in vain. This only narrows what a proposer may propose, so the models of the views still cover it. A node that has stalled gets no seats by choice for a growing time, and declines them while most of a group's members have failed it as sources. A busy node is told from one without room, is waited for, and keeps the leaver waiting while its copies advance. Alignment uses an outsider only if one of the wanted members then fits.

**Tests.** `moves_by_choice.rs` among the simulator's holes, and the table of allowed proposals in `membership/tests.rs`. That table used to allow a move for balance with one other member silent, and now forbids it.

The gate gives every story new dice, and three had held by luck. `trouble_that_all_share_makes_nobody_sick` failed for slow disks under three of five salts without the gate too, so that case is now an expected failure, and the story demands only that nobody falls sick from it. The story of a slow gateway looked at one instant, and now looks at all. That of a lease which ends during the search now skips the seeds in which the search is over.

**What it cost.** A leave waits while another member of a group has no vote, and gives up with its disk kept if that lasts. Tiny neighbours that two outsiders in a row could have aligned now stay apart. The counts of `torc-count` moved both ways: allocations for a read rose from 45 to 50 and lookups for the tail from 10.0 to 12.8, while allocations in the mix fell from 129 to 115. The gate touches no request, so we take that for another placement of the seats, but did not trace it.

**What is left.** The successor still fetches the transaction state only after the voter has made way. So a node that cannot catch up costs its groups a vote for 35 s each time that its failures have been forgotten, which comes to be every eight minutes. We had no time to try a catch-up in advance. `better_host` still moves a tail while another seat is thin.

## The gate made leavers give up

A model testing the gate restarted a member that had a wrong MTU, and sent SIGTERM to a sound one. That one waited for the other's vote, gave up after 30 s, and left the range with three voters. Release 0.2.0 had handed over in two seconds. A leaver now stays for up to five minutes longer while only the gate holds it up (`a_leaver_stays_until_a_member_that_cannot_catch_up_has_been_replaced`). Such a leave is still slower than it was: beside a member that caught up over 1 Mbit/s, it took 197 s in place of four.

## The story of shared trouble is as it was

Its case of slow disks had been eased above, and has been put back. The nodes that called themselves slow were those of the farthest site, and their ailment was late packets. One burst of those was confirmed three times by waits for the disk, which counted as fresh trouble of any kind. They now confirm only a slow disk.
