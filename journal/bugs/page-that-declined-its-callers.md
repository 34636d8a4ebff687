# A shared page declined its own callers

In seed 12 of `so_do_seeds_full_of_recoveries`, at 47e6439e, no lease ended after a lossy recovery. I first suspected the new leap of the ring's time, and then the counting of long keys. Both were innocent. The search that follows such a recovery read one page of the leases' rows, and that read timed out again and again.

The trace showed each read reaching its last row, and then `NotServing` going to the caller. Since 994edfa5, a node that both collects callers and reads for them sends itself a copy of the page, for earlier batches. That copy went first, and counted among the unsent replies. The seed's budget for those was about 1 KB, so the copy alone filled it, and every caller was declined.

The copy now goes last. The default budget is far larger than any shared page, so only a node that was nearly out of room would have met this. `a_shared_page_reaches_its_caller_although_it_alone_fills_the_room_for_replies` fails without the fix.

## A gateway and a replica sent a page back and forth

At 2640e97a, one seed in each of the two large tests of seeds never ended, and they grew to 8 and 16 GB. Their stacks showed a replica answering `ShareAtGateway`, and a gateway asking again. By reading, a gateway that had declined its own call, or counted itself slow, asked a replica instead, which told it at once to share the page itself. Every doubled packet began a further such chain. Such a gateway now reads the page for itself.

I did not find out the two seeds' numbers, so the tests of seeds are this fix's only test. The simulator's check for a flood of packets did not fire, probably because the messages shared packets.
