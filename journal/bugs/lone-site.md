# A node hung up on its clients although its whole site was cut off

**Who found it.** A model testing reads at 363cd6d6.

**How it showed.** At a site of one node, or at a node that restarted while its site was cut off, gRPC clients got no stale reads.

**The cause.** A node took itself to be alone unless it heard most of its neighbours, which is also true of none. It listed those only once, when a restarted node knows none.

**The fix.** It adds neighbours as it hears them. Without any, it is alone only if some member that it knows of is at its site, or it knows of none.

**The test** is `a_site_that_is_cut_off_keeps_its_clients_although_it_has_one_node_or_that_has_restarted`.

**The cost.** Clients of a site's only node are refused at once instead of being hung up on, so they have to try another node themselves.
