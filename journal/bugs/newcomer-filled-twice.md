# A newcomer got its share by balance and by repair

**Who found it.** `a_newcomer_takes_the_seats_of_a_dead_node_so_that_its_data_moves_once`, which began to fail at 795c7252. It had passed by luck, since ten salts of twelve failed, with up to 1.75 times the lost bytes copied.

**The causes.** There were three.

- A newcomer that was already the thin member lost the fill if its queue was full. A loaded node took it, and later gave the newcomer another seat.
- Copies for balance that had begun before the death waited behind the repairs, and went on once those had filled the newcomer.
- A share is the mean of the live nodes, so it fell by a tenth during the repair. Nodes that had been in balance then seemed large.

**The fix.** A light thin member is waited for like any newcomer. A light node with 16 s of repairs queued gives up its copies for balance, and declines others until the repairs have ended.
What a node held that failed within the last ten minutes counts when a giver asks whether it is large. The story is unchanged, and passes with 18 salts of 18, at 1.03 to 1.21 times the lost bytes.

**What failed.** To decline balance only while the queue was full made it worse, up to 2.04 times: the copies were thrown away, and begun again between two batches of repairs. To count only the thin seats
of the giver's own groups missed the givers that had shared no group with the dead node.

**The cost.** The copies that are given up are wasted, which is at most a queue's worth. For ten minutes after a death, a node may hold that much more before it gives seats away.
