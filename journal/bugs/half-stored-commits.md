# A recovery kept part of a large transaction without a word

**Who found it.** A model testing recoveries at c2315083, as [told before](torn-by-a-recovery.md#a-part-that-is-kept-without-a-word).

**The causes.** There were two.

- A survivor that was storing a commit of one segment in steps had the intent, but its note lacked the decision. The plan could not use that, and dropped the rest.
- A survivor that was fetching missed versions has no intent. The change index is in the order of keys within each second, so a pull that is cut short has part of any transaction of that second.

**The fix.** The note now has the whole decision, so the plan finishes the commit. And a node logs on its disk which revisions it has begun to fetch and is not yet sure to have whole. If a recovery keeps writes only up to an earlier one,
the node names the keys that it has of each, as `kept_in_part`.

**Why the fetched part is not dropped.** The missing values and their keys were only on the lost disks. A version does not say how many belong to it, so a survivor that has fetched a whole transaction looks the same, and a healthy range may have that one's other part.
To store each second's rows at once would take unbounded memory, and one long turn.

**The tests** are in `testing/sim/tests/holes/disputed_commits/large_commits.rs`. The last is expected to fail.

**The cost.** Up to two small writes for each chunk that brings a missed version.
