# A node's budgets added up to more than its memory

**Found by** a model reading the journal at 363cd6d6. No run had filled them together.

**The cause.** Each budget was a constant, chosen when its own bug was fixed. With the caches they came to 3 GiB, whatever `--memory-mib` said. And each counts by an estimate, of which over a dozen have been wrong.

**Fixed shares do not fit.** The indexes, the least cache, RocksDB's blocks and a checkpoint take about 850 MiB of a full node. The largest answer needs 320 MiB while it is read and 384 as JSON, and the largest packets 128.
That leaves about 350 for ten other budgets, which would refuse ordinary loads on a node with a gigabyte free.

**The fix.** The node measures its resident memory, more often as it nears its limit, and at most every 20 ms. The budgets for large requests, reads, uploads, intents and unsent packets are each half of what is spare, between
their ceilings and an eighth of those. Clients' requests and answers may have all of it. With nothing to spare, even the oldest large reader is refused. Near the limit the allocator gives back what it has kept, and the cache shrinks faster.
So memory that is counted wrongly, or not at all, also stops further large work. A gateway does the same.

A replica's intents had no budget, though any number of coordinators may pick one replica. One that is short of memory now drops further large prepares, as the network might.

A counting allocator was not tried. It would cost something for each allocation, and miss the slack that the kernel counts.

**The test** is `a_node_keeps_within_its_memory_while_all_its_budgets_are_full`, with nodes of 512 MiB.

**The cost.** Above about 1,400 of its 2,048 MiB, a node refuses large requests sooner. One with a small `--memory-mib` refuses answers that do not fit into that.

**What is left.** This is feedback, and no proof. The incoming packets and the queues of waiting steps keep their fixed bounds, and one request of any size is always admitted.

## One stuck request kept modest ones out

A model testing this fix sent one transaction of 50,000 keys to a range without a majority. It took the whole pool for large requests, so that node refused 98% of puts of 40 KiB to healthy ranges. Requests that reserve up to 4 MiB now have
32 MiB to themselves (`a_huge_request_leaves_room_for_some_modest_ones`).

## Huge requests and their neighbours

A model testing the budgets at 6ae10142 found the reverse. A request that is larger than the pool needed it empty, so other clients' puts of 40 KB had a legal transaction of 44,000 keys refused 22 to over 40 times in a row. It is now admitted if the others
hold less than the modest ones' share, or if all fit into the spare memory together (`a_huge_request_need_not_be_alone`).

And while a range has no majority and memory is plentiful, the largest stuck request no longer counts against requests that avoid that range (`a_huge_request_that_is_stuck_keeps_out_only_those_that_share_its_outage`). The cost of both is that a node with 512 MiB to spare can reserve one huge request beside a full pool.
