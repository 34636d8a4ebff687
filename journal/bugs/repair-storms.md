# One fault leaves a ring of small segments dead

**Who found it.** A model testing overloads at 363cd6d6.

**How it showed.** Thirty idle processes on one core, with `--segment-kib 32`, answered next to no read after a site had been paused for ten seconds.

**What was measured.** Five nodes held all of 710 segments, and each needed 6% of the core while idle. After the fault twenty processes were busy, and none got more than 10%.
The ring began 3,000 lookups a second, 9 to 38 MiB waited in its sockets, and for a minute it chose no view. The profile was flat. Printing each node's jobs at every tick told more, and so did
the simulator, once a message cost time there: it could count the messages by kind, and the jobs by how they ended.

**The causes.** All of maintenance ran on fixed timers, so a late answer only ever caused more work.

| the loop | the change |
|---|---|
| Calls were repeated, and jobs timed out and began again, before an answer could come. | Each node measures the standing round trip to each peer, and says in its packets how late its own turns are. Repeats, timeouts, invitations and the lives of heartbeats allow for both. |
| Each repeat began a lookup, and so did each group without a majority at every tick. | A repair looks nothing up while its members are heard. A tick looks for about 16 lost groups. |
| A node that had been paused asked about every queued heartbeat, and got 32 views each time. | It asks once in a round trip, and gets three. |
| A source serves eight long walks in a turn. A learner's pings queued behind those, so it gave the source up after 5 s, and queued anew behind its own walks. | Such a ping is answered at once, without a marker. |
| Ticks could take all of a node's time, and each late reply passed all jobs. Each new view, and each repeated invitation, added up all seats. | Ticks are left out, so that they take a sixth. Replies make no pass, and the sums are gone. |
| Members that were only late were evicted, hundreds of seats at a time. | An eviction waits for as long as the other members are late, or up to 4 s if the member itself has said that it is. Thin offers begin with 128 in a tick, and only 16 are out behind a queue. |
| Gossip and repairs counted as load, so the nodes shut their windows and declined the few reads. | Only work for clients counts. |
| Jobs that failed in a healthy group began again within 0.6 s, however many they were. | They are spaced out, and each success wakes two. |

The balancer gives nothing to a node behind a queue. **It still moves no seat under 4% of a share**, so `small_segments_are_spread_over_the_nodes` is expected to fail. Moving any with a quarter of the largest size
brought the real ring to 96 to 209 seats a node. But counts then missed their deadlines in `every_count_gets_through_while_segments_split`, so that was taken out again. They also did if only idle seats moved, or if a node
with clients moved them only above 1.75 shares. So the spread itself may slow them, and not the moves. The large rings below ran with these moves.

**What each gained.** These are single runs of a build with assertions, on a crowded machine. With the measured round trips, the short answers and the cheaper passes, the paused ring answered 0 to 20 of 20 reads, and had mended a sixth of
its thin seats after 100 s. With the pings, the paced ticks and the windows too, it answered all, and was whole after about 100 s. Without the limit on first offers it answered 2 of 20 for the first 25 s.
In the simulator, at 7 ms a message, 7,576 transfers still failed, since a node that serves in bursts echoes only its freshest packet. Once it announced its late turns, 34 did.

**What was tried in vain.** An earlier attempt only limited retries and offers, and moved small seats. The real ring still answered 2 or 3 of 20 reads, since most of the work grows with the seats and not with the jobs.

**The tests.** `slow_nodes_get_over_a_pause`, `slow_nodes_get_over_a_death`, `slow_nodes_get_over_a_kill_of_all` and `a_node_tries_only_a_few_failed_catch_ups_again_at_a_time` fail at 363cd6d6.

**The cost.** A packet has one more byte. A member that dies in an overloaded group is replaced later. A steward needs two ticks to offer 384 thin seats, and four for 1,920.

## A crowd of spares

A node that hears no majority asks a group's members and six neighbours five times a second. After an outage all nodes do that at once, to the same few members, who then stay too late to be heard.
The model that made the changes above saw nodes of 1,000 fall in and out of being cut off, and found the loop in the simulator. Rounds now allow for the members' queues, and slow to one in three seconds after thirty in which those were heard.
The first alone did not help. `a_crowd_of_spares_lets_a_slow_group_come_back` fails without them. The cost is that a node may notice the end of an overload that much later.

**It is only narrowed.** With 57 spares, a group that takes 3 ms over a message comes back on all of eight seeds, and one that takes 4.5 ms on none. `a_crowd_of_spares_lets_a_very_slow_group_come_back` is expected to fail.
Leaving out a node's probes while it has a queue of its own, or those to a peer with a queue, did not help at 4.5 ms.

## A fill beside a returning holder

The changes reshuffled two stories in `returning_managers`, which then failed. Sixty milliseconds into a new view, a second member took itself for the steward, and had a thin seat filled whose holder was back.
It had probably not heard enough heartbeats yet to think that the group could spare a voter. That now counts only after one probe interval, and both stories pass unchanged.

## Large rings

All ran on eight cores, of which compilers took up to half, as a build with assertions.

| processes | result |
|--:|---|
| 100 | The audit of seed 94106 passed, with `torc verify`, through `coordinator,orphans-in-blackout,wipe,lost-site,replace,pause,blackout,freeze`. It was not run without the changes. |
| 300 | The audit's own clients and its polling were too much. In three minutes there was no second in which all nodes were healthy, so no fault struck. No answer was wrong, and nobody was evicted. |
| 400 | Idle on three cores, it served within about half a minute of a majority's pause, and at once after a site's. |
| 1,000 | It never became whole. An idle node took 5.5 ms a second, so that is more than these cores had. |

## One slow member held up the replacement of dead ones

A model testing this fix let one member's link build a queue of seconds. Dead members were then replaced only after three of its round trips, and three deaths ten seconds apart cost the majority beside idle spares.
The allowance for silence had gone by the latest of the other members. It now goes by most of them (`one_slow_member_does_not_hold_up_the_replacement_of_a_dead_one`).
