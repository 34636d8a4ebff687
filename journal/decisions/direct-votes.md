# Votes straight to the managers

torc is meant to run Paxos Commit, but had one Paxos instance for a whole transaction, which the coordinator proposed. A put
between sites therefore took two round trips, and aborted if its coordinator died between them.
[The first version](hot-listing.md) had sent votes directly and had given that up. It counted any majority of voters, so it had to fix the
timestamp beforehand, and aborted whenever a reader had passed that.

## The choice

The paper's registrar solves that problem. The coordinator lists one majority, and the timestamp is the highest among exactly those
votes. [The page on commits](../../docs/design/commits.md#direct-votes) has the rules. They were added to the model in
`testing/models/src/commit`, which holds with two recoveries, with the handoff of a manager, and with forgetting, and is refuted by
each of five flaws.

A manager accepts the votes only as a whole bundle. Its record thus has one ballot and one value as before, and recovery, catch-up and
garbage collection did not change at all.

| | relayed | direct |
|---|--:|--:|
| messages for a put, until the client is told | 20 | 30 |
| syncs in a row | 2 | 2 |

On 54 real nodes at three sites, at `7291ed3`, the median put took 36, 36 and 50 ms, on a ring whose reads took 29, 27 and 47 ms and whose nearest
majorities were 20, 20 and 40 ms away. At `b6674dd` it took 103 ms at the far site. The simulator's tests in `coordinator_crash/direct.rs`
check that a put takes less than one and a half reads through every node, and that it commits if its coordinator dies as soon as the prepares have left.

## What a fixed list costs

The relayed form goes on with whichever majority answers first. The direct one needs every listed replica, and its coordinator may not
give up by itself. There were three ways to deal with a listed replica that does not vote.

- **Recover the transaction every time.** That costs a timeout and four more round trips. It would be common, since a coordinator's
  first write after any change of view is turned away.
- **Give the coordinator a second ballot**, in which it proposes the relayed votes. That saves two of those round trips, but brings back the
  takeover ballot and its rule about the managers' floor, which had just been deleted with the chain.
- **Have the replica vote against at once**, unless it grants the locks at once. No bundle can then be complete, so ballot 0 is free,
  and the attempt goes on as a relayed one without losing any time.

The third was built, and the first remains for a replica that says nothing at all.

Transactions with a condition that is judged under the locks stay relayed. The managers would have to evaluate it, and a condition that
fails is followed by a read anyway. Every edit of Tallgrass is stamped, so its share on time gains nothing from any of this.

## What nearly went wrong

A put that has not read its key cannot know that the key has a lease, and must then also take the key off that lease's list. The
coordinator used to notice that in the replies. With direct votes the managers would have committed behind its back, so a replica that
finds a lease votes against.

## The price

A direct put that times out has an unknown outcome even if no replica has answered, where it used to be refused with no effect.
The tests that are about the relayed form now ask for it with `max_direct_writes`.
