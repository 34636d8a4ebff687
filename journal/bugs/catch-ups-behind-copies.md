# A catch-up that a majority needed waited behind bulk copies

**Who found it.** A model following up earlier leads at 363cd6d6.

**How it showed.** A node with a slow link was filling 24 seats, and had missed 2 MB in a small segment. When a site was lost, that segment was unreadable for 28 to 44 s, although the link
carries those bytes in four.

**The cause.** All pulls waited for one debt of bandwidth, and each then added a chunk to it. So the catch-up got one chunk in 25.

**The fix.** The throttle keeps three debts, and a pull waits only for its own and the more urgent ones. First come the pulls for which a group without a majority, or an expired lock, is waiting. Next
come those that fetch only what a replica has missed: catch-ups, a holder's return and the filling of holes. Full copies pay for all, so the owner's limit still holds over time. The first kind also skips
the source's queue, and the connection for copies.

**The test.** `it_does_not_queue_behind_the_repairs`. Its first version passed without the fix, since it killed the node before its full seat had been chosen, and thin seats were always urgent.

**The cost.** Repairs wait while a node catches up. For the length of one round of chunks, it may fetch at more than its limit.
