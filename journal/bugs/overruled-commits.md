# A node went on announcing the commits of a line that had been overruled

**How it showed.** One line had committed a transaction over two segments, and had been unable to tell the other segment, so its managers retained the commit. An operator kept the rival line, which deleted the first part.
The overruled managers were seated again, and went on announcing, so the other part was stored without it.

**How it was found.** It was found by reading the code, and then brought about in the simulator.

**The cause.** An overruled node [deleted its transaction records](overruled-aborts.md), but retained commits are kept apart from those.

**The fix.** It deletes both in the same write as the view. The other segment then asks the kept line, and drops its part too. A part that it has stored before the ruling stays, as `torc recover` warns.

**The test** is `an_overruled_manager_forgets_the_commits_that_it_has_retained`. It failed before.
