# Wipes that starve each other of the cache

**How it was found.** The simulator's random runs found it.

**How it showed.** A random run with a forced leap of the ring's time ended with an expired intent and an open transaction record at a former member. They go when its copy has been wiped, and that node still had 56 such copies after 100 quiet seconds.
The run's disks had nothing in memory but their last 16 loads. It was found by the simulator's random runs.

**The cause.** A wipe crosses the empty stretches of a timeline with one search, but only if that is in memory. Otherwise it passes six seconds in a step. Each wipe asks for its own load, and with more wipes than the cache has room for,
every load is gone before its wipe has its next turn. A leap adds an empty year, but the decades before the founding are crossed in the same way, and the test has no leap.

**The fix.** A wipe whose last step used up all its loads counts as starved, and only four starved wipes go on at a time, first those that a job may be waiting for. The others load nothing meanwhile, so the loads of those four
stay in the cache. Only the order of the steps has changed. To wait for the disk after the loads have failed would end it too, but on a real disk that search may have to pass thousands of deleted runs, and would stall the node.

**The test** is `many_copies_are_deleted_at_once_although_the_cache_is_tiny`, which fails without the fix.

**The cost.** Nothing changes while loads succeed. If they do not, the fifth wipe waits until one of the first four has had a step whose loads sufficed, or has ended.
