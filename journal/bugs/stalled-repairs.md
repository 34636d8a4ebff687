# A stuck ring that was said to be mending itself

**Where it was found.** In commit `fd46961`.

**How it showed.** While [a page was too large to send](record-page.md), or [a copy kept beginning anew](slow-line.md), `torc status` said for as long as anybody
looked that nothing needed a person, even with a range down.

**The cause.** The verdict asked only whether the ring had the nodes that a repair needs, and not whether the repair was getting anywhere.

**The fix.** Each member reports for how long its group has been short of a full voter. Bytes that arrive do not count as progress, since a copy that keeps failing
brings plenty. Only the mending of a group that fell short before it or with it does, and there are finitely many of those. After
[a generous time](../../docs/use/operating.md), the verdict calls for a person.

**The tests.** `a_ring_that_is_stuck_is_not_said_to_be_mending_for_ever` in `crates/topology`, and `holes/stalled_repairs.rs`.

**The cost.** A report has one more number for each seat. A repair over a line far slower than 10 Mbit/s calls for a person although it would end. The time is kept in memory, so
it begins anew if all the members restart.

**A bad spread** was also said to be mending for ever, if the only nodes at which it could be mended were full. That now calls for a person at once, and the test is
`a_bad_spread_needs_a_person_if_the_only_node_that_could_mend_it_is_full`.
