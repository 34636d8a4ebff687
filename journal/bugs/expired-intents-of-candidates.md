# A candidate kept an expired intent for as long as it copied

**How it was found.** The simulator's random runs found it.

**How it showed.** Seed 6010054 ended with one intent left on a node, two minutes after the last fault. No client waited for it.

**The cause.** A former member came back with an intent whose transaction the managers had forgotten. Such an intent is released by a voter's anti-entropy, or with the whole copy once nobody needs that.
The node was at once invited to a seat of the same segment, for balance, and that leisurely copy took two minutes. Until then it was no voter, and its copy was needed.

**The fix.** A candidate that the view does not mention drops its expired intents. It speaks for no seat. If the transaction committed, a majority has applied it, and the catch-up brings the writes as it does to any newcomer.

**The test.** `a_candidate_keeps_no_expired_intent_however_long_its_copy_takes` failed before.

**The cost.** None is known.
