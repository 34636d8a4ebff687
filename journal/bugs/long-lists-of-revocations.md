# Long lists of revocations flooded the links, and were then refused

A model testing certificates at 3df282f5 revoked one client in a ring of 40 that had revoked 20,000 before. The nodes sent 1.3 to 2 GB, failed writes and evicted live peers. At 45,000 entries the list passed the default limit of a request's body, and nobody could be revoked any more.

A node answered every fingerprint that differed with its whole list, on every connection. Now it only notes the connection. One task exchanges lists with one such peer at a time, after a random wait that grows with the list, and forgets the peers whose fingerprint it has come to share. The notices are the same, so nodes of 0.2.0 take part, although they still answer at once. A list of 1 MB waits up to four seconds at each step, and a short one no time to speak of.

The limit is now 16 MiB, or about a year of Tallgrass's churn if every departure is final. That only puts the end off. Entries cannot simply be dropped once they have expired, because a list replaces another only if it includes it. That is not built.

`a_long_list_of_revocations_reaches_every_node_about_once` shows both.
