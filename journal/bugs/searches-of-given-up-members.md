# A member that was given up stood still when it came back

**How it showed.** A node with 86 quiet segments and ten minutes of history met the views of a recovery that had given it up. In the simulator, one turn scanned the store 297,000 times.

**The cause.** Such a member keeps a copy that has later writes than the survivors'. To find that it has none, it passes every bucket of its change index, and it did so for all its segments at once.

**The fix.** A message with a view that calls for such a search waits in a queue, and a turn takes only one. Nothing is done for it before, so to the protocol this is a delay on the network. The replica in question does not vote.

**The test** is `a_member_that_was_given_up_searches_one_segment_in_a_turn`.

**The cost.** Every view that arrives is compared with the node's replicas once more. Beyond 4,096 waiting messages, further ones are lost and repeated.

## What stays open

The search of one segment is still whole, and takes six scans for each second of history that the node keeps. That is 1,800 by default, but a hold can keep days.
The test is `a_member_that_was_given_up_searches_each_segment_in_short_turns`. To stop early would either give a copy up unchecked or call for a person needlessly, so the search would have to keep a cursor from turn to turn.
