# A ring of 1,000 processes that never became whole

**Who found it.** The model that worked on [repair storms](repair-storms.md#large-rings), with a build with assertions on eight cores that compilers shared.

**What it was.** Starvation, as far as real processes show. The release build of 6ae10142 ran as 1,000 processes at three sites on eight cores, with folders in memory. Empty, they took 3.3 to 3.9 cores. With 274 segments they took
6.1 to 6.6, for 32,000 packets and 2,000 new connections a second. The profile was flat, with 37% in the kernel. An audit with six clients and 20 operations a second ran throughout. Whole means that no node reported a short or thin segment, and
that every `/health` was true. Each fault struck once.

| fault | whole after its end |
|---|--:|
| 20 nodes are killed and 20 leave, while 40 join | 13 s |
| A site is paused for 20 s | 44 s |
| All are killed and started again | 12 s |
| All get only three cores for a minute, without the audit | 101 s |

The audit passed with 7,052 answers, and `torc verify` agreed on 701,293 keys in 31 s. Nothing committed for 29 s around the site's return, and for 46 s around the restart. The import of a million keys had been stopped after 100 s. On 100 processes it went steadily, and took 95.

The simulator did show [two loops of probes](probes-of-a-crowd.md) that sustain themselves on slower members. They are mended.

## A hundred processes

With those fixes and assertions, 100 processes under the same light audit were whole 5 s after churn, 8 s after a site's pause and 6 s after a kill of all. The audit and `torc verify` passed.

The audit of seed 94106, with its own full load, failed twice while other tests took the machine to a load of 150 to 400. In the second run the ring got 3.5 cores, while 40 to 65 of its threads waited for one. Both times nearly half of the
requests were refused for a full window, and `/health` still said "overloaded" 90 s after a fault, which breaks promises 13 and 18. No answer was wrong. [Later runs](crowded-cores.md) showed that the cores were too few for that load.
