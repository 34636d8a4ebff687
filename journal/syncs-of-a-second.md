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

**The tests** are `a_busy_key_is_written_although_a_sync_takes_a_second` and `a_busy_key_is_written_on_slow_disks_through_gateways`.

**The cost.** On such disks the locks of a stuck coordinator last two seconds longer. A write takes four to eight of its ten seconds, so one lost batch still costs many their deadlines.
