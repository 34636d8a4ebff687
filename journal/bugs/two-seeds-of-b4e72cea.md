# A live member that was suspended, and a reader that a seal ended

Two of 5,120 seeds failed at `b4e72cea`. Each has only its seed for a test so far, and any change to the protocol will give that seed another run.

**Seed 372 of the everyday faults** broke promise 3. A steward suspended a member that was alive and voting. Two others crashed 10 ms later, so the group had two voters of five, and a dead coordinator's locks stayed.
The steward had counted no heartbeat from that member for two seconds, which was this seed's whole patience. It had heard dozens of its packets. The view had changed several times a second, so the heartbeats were probably for other views; that was not confirmed.
A steward now suspends nobody from whom it has had any packet within its patience. The price is that a member which is heard, but never sends heartbeats for the group, holds up its garbage.

**Seed 1452** stopped a node with "only readers hold memory". A node that is sealed for a recovery ends all tasks that serve no client, and left what they had read on the account of readers' memory. It then chose a task that no longer existed to give memory back. The account is now cleared with the task. That was found by reading, and the seed was not traced.

**The stories came later**, from a model that reviewed both fixes, and each was seen to fail without its fix. In `a_member_that_is_heard_keeps_its_vote_although_its_heartbeats_are_missed` the member was suspended after 45 s.
`a_sealed_node_does_not_ask_a_reader_that_it_has_ended_for_its_memory` stopped the node with the seed's own words. A shared page is the only task that holds such memory and that a seal ends. What else a seal leaves behind does no harm, since a sealed node works again only after a restart.
The review also found that a member which sends but hears nothing holds up its group's tombstones for at least 150 s, in a ring without a spare. It does so with and without the fix.
