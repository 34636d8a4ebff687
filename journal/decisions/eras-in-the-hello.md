# The hello names the ring and its eras

**The problem.** A node that a recovery has left out learns that from a packet. If its release shares no wire version with the ring, it reads no packet, and
[serves old data](../bugs/old-binaries-after-a-recovery.md). No change can reach a binary that exists. But a model reviewing the promises at 5a8072a8 pointed out that no release
has been published yet, and that the hello cannot change after one. So this was the last chance to protect all later binaries.

**The fix.** A member's hello ends with its ring's id and its eras, the present one last. If two nodes have no wire version in common, each hands the other's eras to the protocol.
A member whose own era is an ancestor of the peer's seals itself on disk and exits with code 5, as it would on hearing a plan's summary.

These choices were made on paper, and only the chosen side was built.

| option | verdict |
|---|---|
| Send only the present era, and stop at a higher one, as the review proposed | No. Both sides of a partition can be recovered, and the losing side is recovered on purpose to save its writes. Its era may be the higher one, and would stop the real ring. Only descent counts, so the hello lists the ancestors, up to 1,024 of them. |
| Heed every hello | No. With a common version, the packets also let a signer collect its share and a spare follow the ring. |
| Make the hello longer for everybody | No. A node of wire version 18 sends nine bytes, and would no longer be recognised as another release, which `torc recover` needs for its refusal. A spare bit of the purpose announces the rest. Old binaries take that for an unknown purpose, and still report the mismatch. |
| Encode it with postcard | No. The bytes must outlive the types and the library. They are big-endian numbers behind a length, and a reader skips what it does not know. |
| Let gateways take part | No. A gateway may outlive an era that an operator has discarded, so it tells none. It has no data, and stops serving when the old members do. |

A hello is read only after the connection gate, so with TLS only a holder of a valid invitation can stop a node. A signer that has yet to install its share stays sealed and does not exit, since it can still install that after an upgrade.

**What stays open.** Binaries before wire version 19, and nodes that reach no member of the new era. An old node also serves between its start and its first hello, and for up to a quarter of a second more.

**The tests** are `nodes_that_are_out_stop_for_good_once_they_have_heard_a_hello_of_the_ring` and `a_hello_from_the_other_side_of_two_recoveries_stops_nobody` in the simulator,
`a_node_stops_when_another_release_greets_it_from_a_later_era_of_its_own_ring` and `a_caller_without_an_invitation_cannot_stop_a_node_by_its_hello` on real processes, and `the_hello_never_changes_and_may_be_added_to`.

**The cost** is 24 bytes each way when a connection opens, and 12 more for each recovery.
