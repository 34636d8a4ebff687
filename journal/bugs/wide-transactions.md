# Transactions of many ranges held up their node

**How it showed.** On a ring of some hundreds of segments, one transaction with 1,024 wide pages had all other wide reads at its node refused for over a minute. One with 1,024 wide compares and a put took
its node to 1.6 GiB, stopped it for 4 s, and timed out. And 300 transactions of 1,024 gets each stopped a node for 3 s.

**The causes and their fixes.**

- Each page asked all its segments to look for writers, and was charged for that. A round now names each such piece of a range once, which shows the same writers (`read/snapshot/reach.rs`).
- Each compare was sent, logged, locked and checked in each of its segments. Reads that overlap are now united first (`Observation::unite`). That is done only if they have found the same live versions in the
  overlap, so the check of one holds exactly if that of the other does, and the same keys are locked.
- Only rows counted towards a turn's evaluations. Now the ranges that they begin to read count too (`request/planner.rs`).

**The tests.** The last three in `testing/sim/tests/wide_requests.rs`, and `reads_are_united_only_if_they_overlap_and_agree`.

**The cost.** None that was seen.
