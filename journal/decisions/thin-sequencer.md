# The sequencer sees no votes

## The problem

By bytes the sequencer was the hottest node. It sent each edit's votes, 543 bytes, to five managers. On 396 simulated nodes at peak it
sent 161 Mbit/s, where a donor has 100.

## What was built

The coordinator sends the votes to the managers, which keep them in memory. The sequencer gets their digest. At most every 2 ms, and before
it forwards a read, it sends each view of managers one list of ids, stamps and digests, 34 bytes for each. Each transaction is still a Paxos
instance of its own, and the records on disk are as before.

## The options

- **Only the id, the anchor, the highest vote and the digest** was the plan. But the sequencer also tells waiting readers' replicas of a
  commit, so that they never wait for a distant or dead coordinator. A replica that is no manager needs the overwritten keys' metadata to apply
  it. Fetching that from a manager would load the tail, which has even less room. So the metadata goes to the sequencer, once.
- **Managers answer the coordinator, and the sequencer only stamps.** By the hops, that saves 20 ms from sites b and c. But the sequencer
  would know no outcomes, and each tail replica would send a packet more for each edit. It was not built.
- **One answer to a list, at once.** Votes and stamps take equally long to come, so a stamp is often first. A manager waits 4 ms for the
  votes, then answers for the rest, and answers again when they come. Proposing the leftovers anew to whichever majority is quickest would
  never end if one of those is a newcomer, which was never sent the votes.

## What it gains

The proposals fell from 109 Mbit/s at peak, by calculation, to 7.6. The newest page's median did not change. **The aim of 25 Mbit/s is not met.**

One run of `torc-sim days calm --nodes 102 --seconds 6 --warm-up 3 --links 1000 --mix read=1000,page=6000,recent=2000,edit=5000` gave these
Mbit/s for the sequencer, without headers and before compression:

| out | | in | |
|---|--:|---|--:|
| lists of stamps | 7.6 | requests for stamps | 5.2 |
| answers to replicas' questions | 5.9 | those questions | 1.7 |
| reads, and recent stamps | 2.3 | requests for cuts | 0.9 |
| outcomes and cuts | 1.2 | the managers' answers | 0.5 |

Its whole link carried 62 out and 77 in, since it still had seats and clients. It sent 19,800 packets a second, whose headers weigh about as much as
these messages. The next gains lie there, and in the questions about the writers of categories, whose reads a busy sequencer does not forward.
A run on 396 nodes needed more than the 10 GB that it was given.

## What it costs

A coordinator that dies in the middle of one turn's packets can have a stamp and no votes at its managers. Readers of its keys then wait for
a recovery. Before, one packet carried both. The story `a_reader_learns_the_outcome_from_the_sequencer_while_the_coordinator_is_silent`
showed this: it cut the coordinator off after the sequencer's packet, and now does so after the votes' packets too.

A tail replica gets one packet more for each edit, since the votes no longer share the sequencer's.

## For later

Today only the coordinator collects votes, so the digest always matches. It is there for a second collector, and the model `stamping` lets
any majority's grants be collected. It is an xxh3, so a client could make two sets of keys collide; two sets of votes of one transaction differ only in the
borders of their parts. A batch that reserves several ticks needs only a count in the request.
