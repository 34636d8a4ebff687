# A large lease never ended on slow links, and the tries filled them

**Who found it.** A model testing overloads at 363cd6d6.

**How it showed.** Five idle nodes had links of 100 Mbit/s, and a lease of 10,000 keys of 500 bytes ran out. After 423 s and 15 GiB between the nodes its keys were still there, also after a restart of all nodes.
Half of the other puts failed meanwhile, and no other lease ended.

**The cause** had two parts.

1. A second after the closing, all five replicas began the same deletion, and each began again two seconds after a failure.
2. The deletion read every key and attachment. Those reads travel in the prepares, after the transaction has drawn its timestamp, and a commit may take five seconds at most. On such a link even a lone try never got through.

**The fix.** A node claims the work by rewriting the closed row, and renews that twice a second. The replicas count a claim down like a lease, so no new row or timer was needed. A claim that follows a silent one lasts
twice as long, and so may its try. Clients' calls claim an unclaimed lease, and otherwise wait. The deletion is now blind: it names each key and row, on condition that all still belong to the lease, so its bytes are uploaded before it takes any lock.
If that fails twice, it reads as before.

| tried | result |
|---|---|
| Claims alone | One node kept its link full, and the keys were still there after 156 s and 1.7 GiB. This showed the second cause. |
| A condition on the closed row in the large deletion | Not built: every renewal of the claim would conflict with it. The rows' own `create_revision` tells them from those of a later lease with the same id. |
| Smaller transactions | They would break promise 47. |

**The tests** are `a_large_lease_ends_on_slow_links_in_about_one_try` and `another_node_takes_over_from_one_that_dies_while_it_deletes`.

**The cost.** A lease of over 256 keys, or 32 KiB of them, takes two more small commits. If its ender dies, or the client that revokes it goes away, it ends four seconds later.
