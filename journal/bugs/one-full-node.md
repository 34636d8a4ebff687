# One full node stopped all writes, and all was called well

**How it was found.** It showed on real processes.

**How it showed.** One node had `--max-data-gib 1`, and the others 30. After 1.03 GiB every put was refused, and `torc status` said that nothing needed a person.

**The cause.** Status compared the ring's data with the sum of its quotas, and assumed that the ring balances round one full node. It cannot if it has no spare, or if that node is alone at its site.

**The fix.** Status names each node that is beyond its quota, and calls for a person. It does so even if a move is under way, since writes are being refused.

**The test** is `one_node_beyond_its_quota_needs_a_person` in `crates/topology/src/concerns.rs`.
