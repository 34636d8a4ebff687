# Watches of the future froze a node

**Where it was found.** In commit `fd46961`.

**How it showed.** With 40,000 watches of one key, each from a different future revision, a node stood still for 5 s at a time, again and again.

**The cause.** Each got a feed of its own, and every request for changes looked at all the feeds of its range.

**The fix.** All watches of a range that are more than ten seconds ahead wait in one feed, which never reads. A range has at most 64 feeds, of which half may begin in the past.
Further watches ask again after half a second, when some of those have caught up. A feed is run once for all the followers that come in one turn.

**The tests.** `watchers_of_one_key_share_a_few_feeds_wherever_they_begin` and `a_watcher_of_the_far_future_is_served_when_that_has_come` in `testing/sim/tests/read_memory.rs`.

**The cost.** Watches of one range that resume from more than 32 different moments of the past catch up one group after another.
