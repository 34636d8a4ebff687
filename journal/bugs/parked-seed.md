# One stale name among the seeds kept every node from starting

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6.

**How it showed.** A former donor's name came to point to 0.0.0.0. After a kill of all nodes none started, although all had data and four good seeds.

**The cause.** Only a failed lookup was forgiven. An address that cannot be dialled, or is of the other family, was fatal.

**The fix.** A seed is passed over with a warning that names it. The start fails only if the node has never run and every seed is refused, which keeps the quick error for a mistyped command.

**The test** is `a_killed_node_starts_without_its_names_and_its_invitation`.
