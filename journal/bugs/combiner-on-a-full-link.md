# A combiner with a full link serves its writes late

**Who found it.** It was known from [the simulator](../decisions/combiner.md#an-overloaded-combiner).

**How it shows.** Clients offer twice what a link of 10 Mbit/s carries. Hardly a write is answered within 350 ms.

**It is no collapse.** After 14 s of that load, twelve rings each served 98 to 117 of 500 writes, in 0.4 to 0.5 s on average and 0.74 s at most. They refused the rest within 0.25 s.

**The cause.** The smallest batch has 32 KiB, and takes 0.2 s there. A combiner also begins with 256 KiB, and needs some seconds to shrink its batches.

**What was tried**, in the third and fourth second of the same twelve rings:

| a batch has | on time | served |
|---|---|---|
| 32 to 256 KiB, as it does | 0 to 3 | 30 to 100 |
| 8 to 256 KiB | 0 to 66 | 34 to 79 |
| 16 to 256 KiB | 0 to 61 | 34 to 87 |
| 64 to 256 KiB | 0 to 3 | 47 to 145 |
| always 16 KiB | 49 to 74 | 78 to 87 |

Smaller batches serve fewer writes in the long run, and the last row would hold fast links to the same size. None reaches the 100 on time that the tests ask for, so nothing was changed. That would take several batches under way at once.
