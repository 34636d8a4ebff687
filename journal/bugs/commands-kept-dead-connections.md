# A restore or an import never dialled a node again

**Who found it.** A model that tried other stores' public bugs at 3df282f5.

**How it showed.** A firewall forgot a command's connections. Every node answered new ones, but the command stood still for five minutes and then failed. A following import also let its leases expire.

**The cause.** A call that timed out only put its node's turn off, and the node kept its channels. Since it gave signs of life over new connections, the command doubled its patience at each further node.

**The fix.** When a call times out, the command replaces every channel that is older than that call, to all nodes or all of etcd's members. Calls that are under way keep theirs. Replacing only that node's would still take 10, 20, 40, 80 and 160 seconds for five nodes.

HTTP/2 pings were rejected by reasoning. On a narrow link a ping waits behind megabytes of writes, and its timeout would end calls that are advancing.

**The cost.** Some new connections after each timeout. The command still stands for ten seconds, or for two minutes if it was sending a bulk file, since that is the deadline of such a call.

**The test** is `it_dials_again_when_a_router_forgets_its_connections`.
