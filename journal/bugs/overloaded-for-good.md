# A node could stay overloaded for good

**How it was found.** The audit found it, on real processes.

**How it showed.** In an audit of 100 nodes on three crowded cores, `/health` still said that the ring was overloaded two minutes after a storm of wrong suspicions.

**What that was.** The storm was not the cause. The record shows that about 1% of the requests were refused before it as well as after it, and that a request took three times as long as at the start.
The same ring was then run without a storm, and given 30 busy processes for company for 80 s. Up to 27 nodes gave that answer, and five seconds after those processes had ended none did. So the cores were
short, and the ring refused what it could not do.

**The bug that the search found.** A node becomes overloaded at a lag of 15 ms, and then aimed at 7 ms until its window was open again. On a machine where it always lags by something in between, one bad moment was
enough to keep the window at four for ever, even with nothing to do. Such a node refused bursts that it would have served before, took no seats for balance, and reminded no coordinator of an overdue intent.

**The fix.** The lower aim ends 20 s after the lag was last above 15 ms.

**The test** is `a_lag_that_was_tolerable_before_an_overload_is_so_afterwards`.

**The cost.** In a long and very even flood, the lag may climb to 15 ms every 20 s. Simulated floods of reads and of writes, of 70 s each, left the same share on time as before.
