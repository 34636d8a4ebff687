# Clients without TLS

## The problem

A model that tried torc as a new user at 5a8072a8 could run none of the manual's examples on a real ring. Such a ring has TLS, its gateway demanded a certificate even on loopback, and the README's client has no TLS at all.
A client with a password failed with `Unimplemented`. Of 100 writes through a gateway, the manual's targets for Prometheus counted none.

Nothing here was chosen by speed, and the options that lost were not built.

## Where plain clients come in

| option | for | against |
|---|---|---|
| A second port | It is plain to see which port is which. | The examples all dial 2379, so either they or the TLS port would have to move. It is a third port on each machine. |
| **The client port, told apart by the first byte** | The examples work unchanged, and so do the operator's commands. The gate already peeked at that byte. | Whoever forwards the port to loopback forwards the rights too, which the manual says in bold. |

Both ends of the connection must be loopback addresses. The gateway's own end is not enough, because kube-proxy and others set `route_localnet`, after which a neighbour can reach 127.0.0.1.

A Unix socket *replaces* loopback. Its only point is to keep the machine's other users out, which an open loopback beside it would undo. Its mode is set between `bind` and `listen`, so the umask never matters.

## Whose rights

A role and prefixes as flags would have needed no files, but the authority could neither revoke them nor let them expire. The certificate alone would do for that, since a gateway is trusted with everything anyway.
The key is demanded all the same: a certificate is public, and any donor's node sees the admin's in a handshake. Without the key, the unmodified binary would turn an invitation into an admin on the client port, against promise 61.

A connection with TLS ends with the certificate that it showed. For plain connections that would break every watch once a year, although the client has nothing to renew. So they follow the gateway's current certificate, and end when
its name, role or prefixes change.

`MemberList` had to change too. It named the gateway's `https` address, to which a plain client that syncs its endpoints would have moved.

## Letting Prometheus see gateways

| option | against |
|---|---|
| Nodes relay a gateway's figures from its reports | Reports have no counters by kind, so the format would grow, and the relaying node is replaced within hours. |
| The peer port serves `/metrics` | That port admits only invitations, which is a promise. |
| **The client port listens on all addresses, as a node's does** | One more port of the application's machine faces the network, behind the same handshake as its peer port. |

The manual's list has every gateway, reachable or not, so that a blind spot raises `TorcGatewayDown` and is not silent.

Merely adding gateways to the targets would have spoilt three rules. A gateway reported unlimited room, which hid `TorcRingNearlyFull` for its whole site. Its site counted as a second one in `TorcSiteCannotBeLost`.
And healthy gateways diluted `TorcManyNodesDown`. The tests now run Prometheus itself, with the manual's command for its targets, and the rules' own cases, which nothing had run before.
