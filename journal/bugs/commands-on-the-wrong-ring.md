# A command that was given a tunnel worked on another ring

**Who found it.** A model testing the operator's tools at 363cd6d6.

**How it showed.** With `torc up` on both a server and a laptop, and `--endpoint` a tunnel to the server, `torc backup` copied the laptop's ring, and `torc delete-range` emptied it.

**The cause.** A command also called the address that its endpoint's node advertised, untried, and took whichever ring answered first for its own. The look at the ring, which status, verify, recover and safe-to-stop share, took a node for silent if one of another ring answered at the same addresses.

**The fix.** The ring's id comes from the endpoint. The endpoint's node is called only there. Another ring's report counts as no answer, so the endpoint relays the right one.

**The tests** are `a_command_keeps_to_the_ring_of_its_endpoint` and `a_node_of_another_ring_with_the_same_addresses_does_not_make_ours_seem_dead`.

**The cost.** None. A running copy of the same ring's folders has the same id, and is still not told apart.
