# A new spare knew only the members

**Who found it.** `keys_without_any_replica_begin_again_only_if_that_is_asked_for_and_confirmed` failed in 5 of 60 runs. All tests were then made to wait until every node knew every other, which a model reading the history noticed.

**The cause.** A node becomes a contact only once its enrolment is synced, and it then greeted two or three peers at each tick. So for a second or two, no other spare had told the first one of itself.
`torc recover` at that node found nobody if the members had died meanwhile.

**The fix.** On its enrolment a node greets all that it has heard of, and then the spares of which their answers tell it. Without the second step, the first of several that joined at once was still alone in 2% of the seeds. The tests no longer wait. `no_new_spare_is_left_alone_if_the_members_die_at_once` shows it.

**A second gap** had been hidden by the simulator, which made a survivor's unsynced writes durable before a disaster. A node that joins before the founding takes the ring's id later, and did not sync it.
It now does (`a_spare_has_the_ring_on_its_disk_as_soon_as_it_has_heard_of_it`), and the simulator syncs nothing. It only demands that some disk which is left has the id, which [one seed](lost-founding.md) had lacked.

**What cannot be mended.** If every node that a newcomer has heard of is destroyed, and all that have heard of it, no address leads from it to the living or back. The simulated operator still gives it new seeds then.
Saving the contacts sooner was tried too, but no story needed that.
