# A sudden flood on slow disks was not refused

**Who found it.** A model testing the limits of five nodes at 3df282f5, with disks that wrote 10 MB a second.

**How it showed.** The disks' windows stayed wide open, about five values were written a second, and the ring served again only 15 to 56 s after the flood. A flood that grew slowly was refused. That breaks promise 24.

**The cause.** The window got a sample only when a sync ended, and the tick took half a second without one for an idle disk. So a sync of seconds counted as no delay.

**The fix.** While over 1 MiB waits for the disk, every turn samples the age of the present sync. A disk that merely stalls has few bytes waiting, so the sample is limited to the time that those would take at its best speed.

**A wrong guess.** That alone shut the window within 300 ms, and then opened it again. The backlog took three seconds to drain, so the window took the delay for one that refusals cannot cure. Those three seconds now begin when the backlog is gone.

**The test** is `a_sudden_flood_on_slow_disks_is_held_back`, which offers 10,000 writes and 100 reads.

| | writes served | requests timed out | reads answered | a put after the flood |
|---|--:|--:|--:|--:|
| before | 549 | 1,495 | 65 | 6.7 s |
| with the samples alone | 554 | 1,391 | 73 | 5.6 s |
| with the fix | 802 | 0 | 100 | 0.3 s |

**The cost.** A stall of a disk under heavy writes can now narrow its window before it has ended. The window of the disk's reads is reset in the same way, which was not tried and is unchanged.
