# A disk from an abandoned merge committed half of a transaction

**How it showed.** Reading [the rule for old disks in a roll call](returned-record.md) raised the suspicion, and a story bore it out. One manager alone accepts a transaction's votes, and
its disk is copied while two segments prepare to merge. It restarts on an older disk, which ends that attempt. One other manager collects past the transaction, and the segments merge at the next attempt. The power
fails before anybody has voted in the merged segment, and the copy answers the roll call. The votes are chosen, the collector's disk returns and makes the group forget the commit, and only one of two keys is written.

**The cause.** A roll call leaves out a disk after which a majority has voted. Across a merge, a disk counted as recent if it had voted in *any* view that prepared one, since it could not tell which attempt had succeeded.

**The fix.** The ancestry of a view names the two views that its last merge has ended. Only a disk that has voted in those is recent. Every member has, and said so after a sync, so the good disks are all equally recent,
and none is left out before a majority has voted in the merged segment. It would also do to give both halves the same last epoch, but then any change of the right half's view would spoil an offer.

**The tests.** `holes/stray_votes.rs` tells the story, and the same one with [a vacant seat](garbage-without-a-spare.md) in place of the merge. The model `roll_call` now has merges, and finds the bug as the flaw `AnyAttemptToMergeCounts`.

**The cost.** A view that descends from a merge is about twelve bytes longer, on the wire and on disk, and any other one byte.
