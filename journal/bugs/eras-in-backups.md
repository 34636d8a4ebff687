# A backup told eras apart by time

**The problem.** Two recoveries on the two sides of a cut make two rings with one id. A following backup told them apart by the time to which each had leapt, in whole seconds. If those were equal, it added
one half's changes to the other's full backup. A single full backup compared only the ring's id, and could mix both halves' pages whenever they had leapt. Both were found by reading.

| option | why it was or was not taken |
|---|---|
| Put random bits into the leap | The leap must be a whole second. And a question beside a watch or a page says nothing certain about who has served those. |
| Give each era its own `cluster_id` | Clients refuse a changed id, and every backup would end at a recovery that loses nothing. |
| **Name the era in every answer, as `raft_term`** | Taken. It grows with each recovery as etcd's does with each election, and has 44 random bits. |

A command stays with the era of its first answer. It passes to another only if a node of that era lists the present one among its ancestors, and never goes back. A follower notes each era before it saves anything of it.
If it is started in an era that does not descend from the noted one, it makes a gap, and goes on only from a full backup above all that the folder has.

**The test** is `a_follower_does_not_join_two_halves_that_have_leapt_in_the_same_second`. It cannot time two leaps, so it rewrites the folder's note of the first.

**What stays.** An ordinary etcd client does not compare terms, so its watch can still pass from one half to the other.
