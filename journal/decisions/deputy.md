# A deputy that commits in one round trip

**It was built, met its aim for an edit's median, and was removed.** `b5c15908` has the code, its models and its stories. [Direct votes](direct-votes.md) stay.

## The problem

A hot edit locks, goes to the sequencer at site a, and waits for the managers. With its read, it took 67, 87 and 147 ms from sites a, b and c in the simulator. But a is in every site's
nearest majority, so the commit could pass the sequencer in the middle of one round trip. The aim was under 75, 55 and 100 ms, with no more code, no more work for the sequencer or the hot tail, and no worse day.

## What was built

A first attempt of up to 16 writes names a **deputy**, which is one run of a replica at the far end of the coordinator's majorities. It is neither the sequencer nor a manager of a stamped commit.

- The coordinator sends it the transaction without values. Each replica sends it its grant too, or says that it cannot lock at once. A prepare in a later view names no deputy, so the grants of a part are of one view.
- **The deputy acts once.** It evaluates the conditions with the coordinator's own code, and hands the votes to the sequencer or proposes them. Or it gives the transaction back. It ignores one that names an earlier run or is older than its memory.
- The three managers nearest to the coordinator tell it that they have accepted. If the deputy is late, the coordinator asks for the stamp itself.
- **The coordinator may abort only if it has got the transaction back, and has not asked for the stamp.** Otherwise it recovers it.

It replaced direct votes, with as many kinds of message. The models took 2 s, and refuted each of 14 new flaws. They have restarts, forgetting, handoffs, a fence and a cover's root. An era is there only as a new view with restarts, and tombstones are never collected.

## What it gained

These are single runs of `torc-sim days --nodes 45 --seconds 20 --warm-up 12`, with the first version of the deputy against `72da4721`. A day has 190,000 operations, or 320,000 if a site is lost.
Each also missed about 220 that were sent to a departing node, which are left out.

| day | misses before | with a deputy | an edit's medians before | with a deputy |
|---|--:|--:|---|---|
| ordinary | 6 | 8 | 67, 87, 147 | **67, 48, 88** |
| a paused machine | 2 | 6 | 67, 87, 147 | 67, 48, 88 |
| a lossy machine | 1 | 10 | 67, 87, 147 | 67, 48, 88 |
| a paused replica of the tail | 28 | 9 | 67, 87, 147 | 67, 48, 88 |
| a lossy one | 16 | 10 | 67, 87, 147 | 67, 87, 147 |
| one with a slow disk | 36 | 33 | 101, 143, 183 | 101, 140, 182 |
| a paused sequencer | 135 | 143 | 67, 87, 147 | 67, 48, 88 |
| breaking news | 200 | 61 | 66, 86, 146 | 66, 48, 88 |
| site a lost | 592 | 606 | –, 86, 184 | –, **126**, 126 |
| site b lost | 56 | 78 | 46, –, 125 | **66**, –, 86 |
| site c lost | 44 | 50 | 45, 65, – | 46, 47, – |

**An edit has 350 ms, so it was on time before.** Its p99 at c stayed at 185 ms. Only breaking news missed clearly less, and those misses were reads. One seed cannot tell whether the deputy did that.
Nor was it traced why two medians rose while a site was lost.

No deputy is named while a member is overloaded. With slow processors and stalls (`--cpu --stalls`, 36 nodes), the medians were 69, 89 and 148 ms both before and after, probably for that reason.

## What stopped it

**Packets.** Each grant goes to two nodes, and each acceptance of three managers too. These are packets a second, from one run each of
`torc-sim days calm --nodes 72 --seconds 6 --warm-up 4 --links 100 --mix read=1000,page=500,recent=500,edit=2000`:

| | no deputy | a deputy | and unhurried grants |
|---|--:|--:|--:|
| a replica of the tail sends | 4,590 | 6,260 | 5,490 |
| it receives | 7,870 | 7,950 | 7,860 |
| site a sends and receives | 138,000 | 186,000 | 183,000 |
| the ring does | 399,000 | 452,000 | 453,000 |
| which is, in Mbit/s | 2,220 | 2,260 | 2,340 |
| an edit's medians | 72, 92, 152 | 69, 54, 95 | 71, 55, 95 |

In the last column (`ca0d8324`), the tail's grant to the coordinator waits up to 50 ms for another packet. That halves the tail's cost, but a transaction that is given back waits with it.
[On 396 nodes](capped-fleet.md) the tail's replicas were the busiest, and four fifths of the misses were reads. So the deputy takes from what is scarce.

**Code.** The core grew by about 230 lines. The coordinator must still be able to do everything itself, and has two more ways out: its own request for the stamp, and asking for the transaction back.

**Availability.** An edit that times out while it locks has an unknown outcome, where it had no effect. If its deputy and its anchor's majority are both down, its locks in healthy segments stay. Today that is so only for direct writes.

**The checks were not complete.** No run gave a wrong answer. 758 random seeds passed on its four versions, and two more, which had deputies switched off, were stopped after over ten minutes each. But:

- The audit on real processes broke no promise, and showed next to nothing: 14 of its 11,761 commits were a deputy's. Nobody else tried to break the design.
- The fixed seeds were not run to their end, and the story for a coordinator that aborts beside its deputy did not expose that planted bug.
- Three older stories failed. One expects that the coordinator does not learn of a commit from the managers. One, about a gateway's window, only reads, and was not traced.
  The third allows a full node 10% over its quota. With relayed votes it fails in 7 of 12 seeds too, by up to 15%. That was `a_full_ring_refuses_writes_until_something_is_deleted`. Since [a full member stores no puts](../bugs/full-member-stored-puts.md), seeds 5 to 20 end 5 or 6% over, and the test runs twelve.

## For whoever tries again

- **The coordinator's own grants say nothing about the deputy's votes.** A late prepare can find the transaction's own write. So it must not abort because its condition seems false, nor join its own keys' metadata to the deputy's stamp. The model refutes both.
- **The request for the transaction back must outlive the client's call.** No recovery ends while the anchor is down.
- Random runs seldom choose a deputy: 3% of their commits had one. Letting some seeds name any manager made that 8%, and nearly as many again were given back or missed.
- With a full timeout for the deputy, an edit from c took 357 ms in a story where it died. A third of one brought that under 300.
- Grants that go only to the deputy would save most of the packets. But the coordinator would not know which replica to replace, and would have to lock again whenever the deputy stalls. That was not built.
