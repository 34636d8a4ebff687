# Forwarded ports

Most donors are behind a router, and torc could not run there: a node gave out the address that it listened on. Worse, a
node that peers could not reach logged "belongs to a ring" and then did nothing, and nobody was told. A node that had left
kept the ring's values on the donor's disk.

## Which connection carries the replies

A node used to take a caller for "the IP address that the connection comes from, with the port in its hello", and sent that
peer's packets back on the same connection. Behind a proxy this names the wrong node: all callers seem to come from one
address, and most of them have the same port.

| option | what is wrong with it |
|---|---|
| The hello carries the advertised address, and is believed | One donor who copies another's settings draws that node's packets to itself, at every peer that it dials. |
| Every connection goes one way | It doubles the connections of every ring, although most nodes need none of this. |
| **A connection carries replies only if its first packet's return address is the one that it seems to come from** | A node behind a proxy has two connections to each peer. |

The third needs no change to the layout of the hello, which must stay readable by every release.

## How a node learns that it cannot be reached

The first idea was to watch for incoming connections. That fails behind an ordinary home router, where the node's own
connections come from the advertised IP address and so carry replies. The node works with every peer that it has dialled,
and an absence of callers means nothing, because a small ring needs none. So the node asks a peer to call it back, and the
peer checks a token, which tells "reached" from "reached somebody else".

One witness is asked about every ten seconds. A verdict takes a second round with up to three, and any one of them that gets
through overrules the others. The witnesses remember the failure for 15 s, which is how `torc status` can name a node that
has never been in the ring.

It was tempting to have an unreachable node cut its connections, so that the ring would treat it as dead. But a flood of the
peer ports also makes call-backs fail, and every node would then cut connections that work. So the verdict only reports.
What keeps a new node out is simpler: until a peer has dialled it, it asks for no replies on its own connections, and so it
never learns the ring's charter.

## A name that moves

The protocol knows only socket addresses, and already lets a node come back at another address in a new run. So the process
ends its run and begins another. Exiting and leaving the restart to systemd would have been less code, but a node that is
run by hand would then just stop. Looking names up in the transport would have put DNS on the path of every reconnection.

## Wiping

The store is wiped only when the protocol says that no view mentions the node any more, which is when it would drop that
data anyway. Renaming the store's folder and deleting it afterwards would be atomic, but it misses a store that is a link to
another disk, and takes foreign files along. So a note is synced first, files go by name, and whoever next claims the folder
finishes the job.

Wiping brought a hazard of its own. A founder's settings often still say `--found`, which was harmless while its folder had
data, and would now have started a second ring at the address that all invitations name. The folder therefore keeps a few
peers' addresses, and a node that starts there joins them. Keeping the node's identity instead would have made it a disk that
is silently old, of which the protocol tolerates only a minority.

The test with foreign files in the store's folder found a wrong guess: a donor's `notes.log` made the wiped store look used
and so damaged, because any name that ended in `.log` counted.
