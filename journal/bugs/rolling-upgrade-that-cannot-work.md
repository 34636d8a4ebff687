# `safe-to-stop` invited a rolling upgrade that could not work

**Found** by a model testing upgrades from 363cd6d6 to 9c0982de.

**How it showed.** The package says to restart once `torc safe-to-stop` agrees. The new command agreed for five of nine old nodes in turn, which then could not talk with the rest, and could not go back.

**Cause.** The command judged the node's absence, and not its return.

**Fix.** It refuses if some node shares no wire version with it, and the package says what that means.

**Test.** `no_node_may_restart_alone_into_a_release_that_the_ring_cannot_talk_with`.

**Cost.** To restart an old node as it is, ask the old binary.
