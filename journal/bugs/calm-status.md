# Status and alerts that were too calm

Models testing 5a8072a8 found four cases in which torc told an operator less than it knew.

## A site could be lost, but not really

With one of three sites down, status said that each of the other two could be lost. It counted members, and now counts those that answer and vote.
The metric is made from one node's report, which counts the voters without naming them. A list of names would have been exact, but the report
already says who is silent. A member that neither votes nor is silent is taken to be at another site, which errs on the side of the alert.

The metric now rises during every repair, and a large ring always has some repair under way. So the alert takes each node's least value over ten minutes
before it adds the nodes up.

## All was well 15 seconds before the ring stopped

Invitations that are made together expire together. Each report now says how long its node's invitation has left, by that node's clock. Status
names the nodes from 30 days before. Calling for a person for any one of them would break promise 75 in a ring of 400 donors, where somebody is always late. So
it does that in the last 14 days, and only if the loss of all those nodes would cost a majority, leave too few nodes, or end a gateway.

## No backup raised no alert

The age is -1 without a backup. A second rule fires if no node has known of one for half an hour. It is the maximum over the nodes, since a node
that cannot read the ring says -1 too.

## Full disks raised no alarm

In etcd one member's alarm stops all writes, but in torc a full minority stops none. An alarm for a node's own full disk would have failed `/health` on a node
that serves everything, so it is raised only where writes are refused. A member knows from gossip that most of a group is full. A gateway
knows only that it has just refused a write, which counts for ten seconds. An alarm that lasted until a write succeeded would never end behind a load
balancer that has taken the node away. Asking the replicas would be exact, but needs another kind of request.

As in etcd, `/readyz` and gRPC's health checks ignore the alarm. So do `MemberList` and torc's own commands, which are needed to make room.

## A revoked certificate of plain clients

A model testing status at `aec575ef` revoked a gateway's `--plain-cert`. The gateway rightly shut its plain clients out, but status said that all was well, because the gateway reported only the certificate's date. It now reports a certificate that it no longer accepts as one that has expired, so status calls for a person and the alert fires. `status_calls_for_a_person_once_the_certificate_of_plain_clients_is_revoked` shows it.

## Open: a monitor behind a broken link

The same model parted two sites that still talked through the third. A monitor's status, asked at one of them, called the other silent in six scenes of six. That errs on the safe side. The node that collects the reports sends its questions as it sends a recovery's orders, which never take a detour. That path was left alone so close to a release. `the_ring_page_and_a_monitor_see_the_site_behind_a_broken_link_as_root` is expected to fail.
