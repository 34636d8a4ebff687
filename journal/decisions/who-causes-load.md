# Who causes load

An operator could see that a segment was busy, but not who made it so. Each node now counts requests and bytes by certificate, and keeps a reservoir of 256 requests for every five seconds.

- **Sampling at the coordinator** was chosen over the replicas, which never learn the client's name. A sketch of heavy hitters would hash every key, and show nothing of a crawler, whereas a sample shows its prefix.
- **The figures ride in the node's report.** A route of their own would miss the nodes whose client ports cannot be reached, and a gateway's never can. Peers are trusted with all keys anyway, so the keys are removed only where a report leaves for a caller who is no admin.
- **The connection's task carries the client.** Putting it into the node's handle would have needed one JSON router for each certificate.
