# A seated member compared too little

**How it showed.** A majority [woke in the midst of a change of view](forgotten-promises.md), wrote two keys some seconds apart, and still had its seats in the real line. Its members adopted the real view without a word
if the history of the last write was gone, or if the real group had no majority with which to resolve that time. The first write was one that the group could have denied.

**How it was found.** It was found by reading the code, and then brought about in the simulator.

**The cause.** Such a member looks like any that has missed two views, and its group may need it at once. So it asked only for its newest 16 versions.

**The fix.** It asks for all its keys unless its newest version is confirmed, like a member that has forgotten a promise. It is spared that only if it has stored nothing in the view that has ended, and so has no write from after that end.

A stalled group still cannot answer for what lies above its resolved timestamp, and the member does not wait for that. It enters the group with its copy, and the others get those writes from it, once an operator has overruled the witnesses that object to its old disk
(`a_write_that_a_stalled_group_has_not_resolved_goes_on_in_it`).

**The tests** are `a_seated_member_that_woke_in_the_midst_of_a_change_keeps_a_write_that_was_not_its_last` and `a_member_that_its_group_needs_keeps_a_write_that_was_not_its_last`. Both failed before.

**The cost.** An ordinary member can take one round trip for every 64 keys before it votes again, even if its group has no majority meanwhile. It must be a named promiser that has then missed two views, and
its last write must be gone from the history, or the group must have stalled before it resolved that write. On a large segment that may take minutes. It has not been measured.
