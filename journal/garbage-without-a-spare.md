# Garbage piles up while a member is away and there is no spare

**How it shows.** In a ring of five with one node down, no tombstone and no transaction record is deleted, however long that lasts. Old versions are. The disks grow with every
transaction, and in the end they would fill. All of it is collected once the member is back or another node has taken its seat.

**The cause.** These rows go only on the word of all members. One that comes back may still have the deleted key, or the votes of a transaction, and only those rows would contradict it.

**Why it is still open.** The group would first have to take the absent member's vote away, so that it returns as a learner. A view can do that only by giving the seat to another node, since it has no empty
seats. Adding them changes the rules of views and of roll calls, and has not been tried. A timer cannot decide it. The alert `TorcShortOfReplicas` fires after half an hour, and
[the pile no longer holds up a repair](pile-up.md).

**The tests** are in `testing/sim/tests/holes/absent_members.rs`. `garbage_is_collected_while_a_member_is_away_and_there_is_no_spare` is expected to fail.
