# A full member stopped its group's collection of tombstones

**Found** by a model testing the core at 363cd6d6.

**Cause.** Tombstones went only below every member's resolved timestamp. That of a member which has no room for a value stands still.

| option | why it was or was not taken |
|---|---|
| Vacate its seat, as for a member that stays away. | It would no longer vote on reads and deletes, nor get the deletions that make room. |
| Collect up to where it has all the deletions. | Built in 39beb855, and undone. |

**The attempt.** A member that has lacked room for longer than the history is *excused*. It stores and reports a second timestamp, up to which it has every deletion, and the others collect up to there.
A catch-up, the mending of damage and a recovery judge its copy by that one, since it may hold a deletion that it has voted for. Once it has room, it fetches the values by key, as after a missed repair.

Four rules were to keep that safe.

- It keeps its own tombstones, since a key that is missing below a replica's collection counts as deleted.
- Nobody makes a full copy from it.
- It goes no further than all the others have resolved, so only one member is ever excused. With two, a thin newcomer could have them and another thin one as its only sources.
- A thin newcomer whose base lies below what its sources have collected makes a full copy. It used to begin at the collection, because every member had all up to there. Without this rule, the excused member and two thin ones called an acknowledged key absent in the simulator.

A tenth of the random seeds now fill disks. About 1,500 seeds with that fault passed, in which a replica was excused over 500 times. No exhaustive model had an excused member.

## Why it was undone

A model testing it on real processes brought deleted keys back, in two runs of three, with three sound disks throughout. The excused member mended a damaged table from the others, and so lost the tombstones that they had collected. Its own
collection timestamp stayed low, so its change index still claimed to reach back. Once it had room, an old disk caught up from that index, kept 83 to 100 of 100 deleted keys, and voted.

The member could store how far its tombstones are lost, but handoffs and recoveries choose sources too, and each would need that rule. That calls for a model first. The bug that stays costs only room, and
`tombstones_are_collected_although_a_full_member_has_missed_a_write` is expected to fail.
