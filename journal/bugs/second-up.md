# A second `torc up` joined the first one's ring

**Found by** a model testing the operator's tools at 363cd6d6.

**How it showed.** A second `torc up` failed on the taken ports, and was repeated with `--base-port`. Eight of its nodes then ran inside the first ring. When its folder was deleted, over half of the first ring's keys could not be read.

**The cause.** All nodes started at once, with the first five places as seeds. Those whose own ports were free joined whoever held the others, and stayed in that ring.

**The fix.** `torc up` tries every port before it starts any node. Two launchers could both pass that check, so the nodes of a new ring also start only once the founder has its ports, and have no other seed.

**The test** is `up_starts_no_node_while_one_of_its_ports_is_taken`.
