# The tail behind many gateways

## The questions

[At full size](whole-site-again.md) the tail committed 2,000 of 5,000 edits a second, and then collapsed. One machine cannot run 72 gateways and the nodes that 5,000 edits need without starving them all, and its packets are cheap.

1. Does the collapse come back with 72 gateways and little data, and what holds the ring in it?
2. Where does a tail replica's time go on such machines?
3. How much of the loss came from pinning each node to the core that its machine's tunnel also uses?

5,000 edits a second need about 70 nodes on these machines, so the cluster has 72 nodes and 72 gateways.
