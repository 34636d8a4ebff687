# One half-broken node starved repairs

**Who found it.** Three models at 3df282f5: one testing moves and repairs, one testing half-broken machines, and one reviewing the design.

**How it showed.** A spare that could not be dialled, or whose line lost packets of over 1,400 bytes, was offered seats and never finished a copy. With a death every 45 s, a range went from five full copies to none, while status said that nothing needed a person. A member with such a line did the same as a source. So did twelve nearly full nodes at one site, a holder that returned with a full disk, a candidate whose proposals were lost, a member with syncs of 4 s, and a tail that split whenever its stuck member was due to be replaced.

**The cause.** Each wait had its own idea of progress, and none remembered a failure.

- An answered ping counted as progress for 300 s, at the receiver, at the steward and at a leaver. Pings are small, and take the main lane.
- A node that had declined or timed out was passed over for two seconds. Its site then made it the best choice again, and so did its empty disk.
- A catch-up took the first majority that answered, and the steward named the source at the receiver's site, however often that had failed.
- A group made one copy at a time.
- The way out for a holder was counted from the latest view, and the upper half of a split forgot who was stuck.
- A heartbeat waits for its sender's sync, but only the listener's disk lengthened its life.

**The fix.** [The design](../../docs/design/load.md#when-a-copy-gets-nowhere) has the rules. The hard part is that the protocol sees only whole packets, and a value of 4 MiB may take half a minute on a sound line. So the transport now reports which bulk connections are bringing bytes. One timeout for offers replaces the two, and no longer grows with the segment's size. It counts invitations rather than seconds, so time in which the steward saw no majority is not held against the candidate.

No packet has changed its shape. Two values have gained a meaning, which the last release ignores: `SourceCrowded` with a pause of zero, and `Synced` as the answer to a ping whose request waits in the source's queue.

**Tests.** `half_broken.rs` among the simulator's holes has a story for each case. Two sweeps there lose each kind of message that one new node gets or sends, for good, and kill another node. Two more give each member in turn a line without bulk data, keep clients writing, and kill a node every 45 s.

**What is left.** The first two sweeps showed that nobody takes over from a steward which votes, but hears no heartbeats or gets no invitation out. They now leave such groups to an expected failure. A second steward would have to know of the first one's copies, or it would make them again. A copier that is slow, but neither stalled nor sick, also keeps its repair.

**What it cost.** A seat may go to a worse site after 10 s, and then has to move again. A source that really stalls for 4 s has its chunk asked for elsewhere. A candidate of the last release does not say that it is waiting behind other copies, so during an upgrade it can lose an offer after 10 s.

**Wrong guesses.**

- We first let every short seat have its copy at once. With one source left, three copies shared it, and the first full copy came after 190 s instead of 60. And when the first filled member became the steward, it did not know of an outsider's copy, which was thrown away. Hence the limits on further copies.
- A holder that had ignored its invitations for 10 s was at first no longer invited. A pause then cost a bulk copy. It now stays invited, and only the wait for it ends.
- A holder that sends heartbeats but answers no probes was first given up by the age of its suspicion. That also hit every holder that had just come back.
- The candidate's failed proposals were first counted in its reconciler, which is dropped at every tick if the node has no data there.
- A failed source cannot be blamed at the steward for all candidates, since a deaf candidate would accuse every member.

`Evictions` and `StalledRepairs` stay. They answer other questions: who keeps vanishing, and what status should say.
