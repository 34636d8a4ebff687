# Retiring nodes from afar

**The problem.** A node left the ring only on SIGTERM, so retiring a site took a shell on each donor's machine. From afar there was only revoking, which is a crash.

**What was chosen.** `torc retire` starts the very same leave, and nothing in `protocol` changed. The options that lost were rejected by reasoning, and not built.

| question | chosen | rejected |
|---|---|---|
| How does the order travel? | To the node's client port, or else through another node as a question on the peer port, like a call-back. It names the node's id, since an address may pass on. | A message of the protocol, which would need a new wire version. A key that all nodes poll, which would cost every ring something all the time. |
| How is it cancelled? | The node starts a new run in its process. Peers already know that a new run ends a leave and a witness's resignation. The command cancels in rounds that leave each segment a majority. | Taking `leaving` back within a run. That saves a restart, but adds a state to the protocol, and it is not safe once the node has begun to resign. |
| What if nobody takes over? | The node starts again and stays. | Code 6, as after SIGTERM. Nobody is at the machine, and without systemd the ring would lose a replica. |
| Is the order stored? | No. A node that restarts stays, and the command says so. | A file in the data folder. A forgotten order, or an old copy of the folder, could then empty a node months later. |
| Who keeps a range from falling short? | The leave itself, which wipes nothing that the ring needs. The command's count of nodes and room only refuses early, so two commands at once need no lock. | |

The count of room is necessary but not sufficient, since it does not solve the packing. A leave that passes it and then finds no room ends as in the third row.
