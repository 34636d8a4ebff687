# A client that synced its endpoints knew only one site

A model testing 3df282f5 gave etcd's Go client a node at each site, and turned on its syncing, as the manual advises. It soon knew only one site, and failed for good when that site was lost. Patroni demoted its primary for the same reason.

`MemberList` named other sites only if no other node of its own was healthy. It now always names up to two distant nodes, of different sites if it can. The price is that a client which calls its endpoints in turn sends a quarter of its calls to another site. A gateway avoids that. `member_list_names_a_node_at_each_other_site` shows it.

The first fix made every list wait 1.5 s for distant client ports behind a firewall, as a model testing it showed. Checks now go on in the background, and a distant one is awaited for only 300 ms (`member_list_does_not_wait_for_the_closed_client_port_of_another_site`).
