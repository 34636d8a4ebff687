# A slip in the account of readers' memory aborted the node

**Who found it.** A model reading the journal and the code at 3df282f5. [Seed 1452](two-seeds-of-b4e72cea.md) had once reached the first of the two checks, and only that one cause had been mended.

**How it showed.** If the account named a task that was gone, or an evicted reader kept its memory, a release build aborted. No way to bring that about is known at present.

**The cause.** The account only decides who has to wait or let go, but two assertions guarded it like a promise. They were there because the loop that evicts readers would otherwise not end.

**The fix.** Whatever is still counted after its eviction is struck off, so the loop ends in any case. The node logs the first such slip, and the simulator takes it for a broken invariant.

**The tests.** `a_slip_in_the_account_stops_no_node` plants two wrong entries, and aborted before the fix. `the_simulator_notices_a_slip_in_the_account` shows that random runs would still fail. The fix costs nothing.
