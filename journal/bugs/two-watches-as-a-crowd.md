# Two watches were called a crowd

**How it showed.** In seed 31003550 on `ed8d914`, a watcher was refused with "too many followers" by a node that had only just restarted. The API asks again after 50 ms, so a real watch would only have begun later.
It was found by the simulator's random runs.

**The cause.** A new [wide watch](wide-watches.md) counts as 256 segments while some of its views are unknown, which is more than a node may ask at once. So the next one has to wait for its turn. But such a watch
must not join a gathering, since its range may be partly out of reach, and it was refused instead. Two watches within 3 ms were enough.

**The fix.** It now waits in a gathering of its own, which nobody joins, and pays for as many segments when its turn comes. It is refused only if eight gatherings are waiting, which leaves as many places for those that serve a crowd.
This changes only when a search begins, and that is still after its watch has asked.

**The test** is `a_few_wide_watches_are_no_crowd_at_a_node_that_lacks_some_views`.

**The cost.** A watch with known views may wait behind eight of these, for a third of a second in all.
