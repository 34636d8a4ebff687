# Three cases in which a lease ends late

**Who found it.** Each came with a fix for leases that ended early or left keys behind. They fall short of promise 45, and had no test. In each, a way to be on time was looked for, and breaks another promise.

| case | why it cannot be on time | the test, which is expected to fail |
|---|---|---|
| [A stream has too many renewals waiting](renewals-beyond-a-full-queue.md). | The unread ones may name any lease of that client. To read them all takes unbounded memory (promise 85), and to ignore them ends renewed leases (46). | `a_full_queue_keeps_only_the_leases_that_its_client_renews` |
| [The holder's node is deaf](a-minority-kept-a-lease.md). | It cannot tell that from a downlink that another client fills for a while, which must not cost the lease (46). Any patience only moves the border. | `a_holder_whose_node_is_deaf_loses_its_lease_on_time` |
| [A recovery has lost some of a lease's list of keys](lease-rows-given-up.md). | Any key may then be the lease's, and they must all go together (47). | `a_lease_whose_list_of_keys_is_short_ends_on_time` |

The last two tests first check that the lease does end later.
