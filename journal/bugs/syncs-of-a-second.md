# Syncs of a second stopped a busy key

**Who found it.** The model that made [the fix for syncs of 500 ms](seniors-against-batches.md).

**How it showed.** With 20 adds a second, most were refused or ended as unknown, and in some rings all did.

**The cause.** A prepare and an acceptance can each find a sync under way, so a batch takes four seconds. Five fixed limits were shorter than what they waited for. A coordinator gave up its locks after 1.6 s, and a replica recovered a commit after 3.2 s
and turned a waiting senior away after 0.4 s. A write could stay at its combiner for as little as a second, and was too old after three.

**The fix.** Each limit adds the time by which its syncs exceed the 500 ms that promise 5 assumes, so nothing changes on faster disks. A coordinator goes by the members' disks too, since a gateway has none.

| unserved of 400, in six seeds | at members | at gateways |
|---|---|---|
| before | 266 to 400 | 398 to 400, with two of the limits put back |
| with the limits of the locks and of recovery | 152 to 253 | 155 to 205 |
| also with those of a write's stay and age | 32 to 223 | 0 to 113 |
| also with that of a waiting senior | 32 to 169 | 0 to 149 |

**The tests** are `syncs_of_a_second_do_not_stop_a_busy_key_altogether` and `a_busy_key_is_written_on_slow_disks_through_gateways`.

**The cost.** On such disks the locks of a stuck coordinator last two seconds longer. A write takes four to eight of its ten seconds, so one lost batch still costs many their deadlines.

## What stays open

The table's last row was luck. With other dice, 13 of 48 rings left over half of their writes unserved, and the worst 354. So `a_busy_key_is_written_although_a_sync_takes_a_second` keeps its bound, and is expected to fail.

In a trace, a write that had been given back committed by itself. The next batch then locked on a wrong guess, read, and locked again, by when most of its members were too old. Those were given back in turn.
Eight changes were tried, alone and in groups, on 24 or 36 rings each: longer limits on a write's stay, its age, its ticket, its locks, their recovery and a batch's other segments, and weeding out old members sooner or before each exchange of locks. None brought all rings below the bound, and none was kept.

A ninth trial had the combiner read the busy key before each batch on such disks, so that no batch locks on a wrong guess. Of the test's 18 rings, 5 were over the bound where 6 had been, and the worst left 252 unserved and not 354. That is
within the luck of the seeds, and it was not kept. A tenth sent a write that had been given back to the combiner again, and never let it try alone. Its runs did not end.
