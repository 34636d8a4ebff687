# A returning manager committed half of a transaction

**Where it was found.** In commit `fd46961`.

**How it showed.** One manager alone accepted a transaction's votes, and then lost its seat to a thin member. No member of that view had
a record, so another manager raised its transaction GC timestamp past the transaction, and stalled. The first came back, and a recovery
found its votes and committed them. The anchor applied the commit. Then the stalled manager's heartbeat made everybody forget the
record, and the other segment dropped its intents. No disk was old or lost. The same happened when the first manager only answered a roll call.

**The cause.** Garbage collection takes "no member has an open record" to mean that the votes can never be chosen. But a catch-up only
added to the learner's own records, and a roll call took the records of everyone who answered, former members included.

**The fix.** A learner takes proposals and the transaction GC timestamp only from the nodes that speak for a seat
(`replica/transfer/inheritance.rs`). If it is not one of them itself, it ends its catch-up by replacing its own proposals with theirs, and
keeps its promises. The timestamp can come back in the same way as a record. So a learner's heartbeat does not spread it, and a learner
that has forgotten a transaction for which the speakers still have votes to commit waits until they have closed that record.

**Two holes in that fix.** At first the learner waited for an open abort too, which the recovery of any late prepare leaves. If two other
members were killed just as it took its seat back from a thin member, nobody could close that record, and the range was down with three
of five members running. And two disks that went back to earlier copies and then forward again spoke for their seats in roll calls. One brought the
votes back, the other later brought the timestamp, and half of the transaction took effect.

**A third hole.** At first a roll call therefore left out a disk that had seen another copy of itself seated. But a former holder speaks for its seat when its successor has an old disk, and
it has seen no such thing. Neither has a disk whose old copy answered a roll call without being seated. With one of each, half of the transaction took effect again.

Now each disk notes the last epoch in which it voted, and a roll call leaves out a speaker if a majority of the seats have voted later. That majority has whatever was chosen before. It always exists once the group
has agreed to collect the record, because every member voted in that epoch and only a minority of the disks may be old. The epochs of two merged segments cannot be compared, so a disk that
has not voted since a merge notes only whether it voted in [the last views of both halves](abandoned-merge.md).

**The tests.** `holes/returning_managers.rs` tells both stories and that of the third hole, and `holes/returning_collectors.rs` those of the other two. In the model of commits the leaver now returns, and
`a_manager_that_returns_revives_no_forgotten_votes` finds the bug if it keeps its own proposal. The model `roll_call` has old disks, former holders, roll calls and merges.

**The cost.** A returning member's catch-up is repeated in the rare case above. A replica's record and a source's status have one more epoch.
