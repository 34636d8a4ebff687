# A full member stored the others' puts until it hung

**Found** by a model testing the core at 363cd6d6.

**How it showed.** Two of five members had disks of 200 MiB. Plain puts filled those to the last byte, and both nodes stopped answering. A member with a quota of 1 GiB came to hold 2.

**Cause.** A full member refuses the lock, and so answers the decision with `WritesMissing`. The coordinator then sends it the writes, and that path did not look at the room. Only the path for bystanders did.

**Fix.** From the stage *scarce* on, it stores only the writes that need no room, and declines to confirm. The majority that has locked them confirms. If one of those dies first, the managers retain the commit until a majority can.

**Test.** `a_full_member_stores_no_values_until_it_has_room`.

**Cost.** A full member now really misses writes, so two open bugs are met more often. Its group collects no tombstones until it has room or is replaced, and a restart makes it fetch what it has missed, down to its reserve.
To vacate its seat was considered for the first. But a member without room could never return, so two full members and one death would stop reads and deletes too. To let a restarted one wait has the same price.
