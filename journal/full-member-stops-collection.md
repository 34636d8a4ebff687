# A full member stops its group's collection of tombstones

**Found** by a model testing the core at 363cd6d6. It is still open, and `tombstones_are_collected_although_a_full_member_has_missed_a_write` shows it.

**Cause.** Tombstones go only below every member's resolved timestamp. That of a member which has no room for a value stands still.

Two fixes were worked out on paper, and neither was built.

| option | what stands in the way |
|---|---|
| Vacate its seat, as for a member that stays away. | It would no longer vote on reads and deletes, nor get the deletions that make room. |
| Collect up to where it has all the deletions, and have it fetch the values by key once it has room, as after a missed repair. | A catch-up, the mending of damage and a recovery all take a copy whose cursor is below the others' collection for a former member's, and give it up. This one may hold a deletion that it has voted for. So that second cursor has to be stored, carried in `Coverage`, and modelled. No random fault fills a member yet. |
