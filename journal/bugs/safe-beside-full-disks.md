# `torc safe-to-stop` allowed a stop that ended all writes

**Found by** a model testing recoveries and status at 363cd6d6.

**How it showed.** Two of five disks were full. The command let a third node stop, and every put was then refused.

**The cause.** It counted a full member as a whole voter.

**The fix.** A node with room may stop only if a majority with room remains. A full one may always stop, since that may be how it gets room.

**The test** is `the_last_majority_with_room_is_needed`.
