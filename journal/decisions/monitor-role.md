# A role for monitoring

A model testing 5a8072a8 backed up all keys with the certificate that the manual gave to Prometheus. No client's role saw metrics without the data.

Refusing the calls on keys is not enough, because the borders of segments are keys. They are in each node's report, in the ring page, and in the
sentences of status. `/ring/route` would also give them away to a binary search, and a view's digest could confirm a guess.

## The options

- **Give the role only `/metrics`.** The manual makes Prometheus's list of targets from `torc status`, so that machine would have needed a second certificate.
- **Hide the keys in each node's report.** `torc status` compares the ranges of different nodes, so the stand-ins must keep their order. Without a
  view of all keys, any such mapping tells much about them.
- **Have one node collect the reports, as it does for the page, and replace each key by its rank.** This was chosen. The picture, the verdict and
  the command's output are then made by the same code as for any other role.

The keys are replaced while the reports are written as JSON, wherever a string of bytes occurs. A list of fields would have leaked the next field that somebody adds.
For the same reason a monitor has a list of open routes, and any new one is closed to it.

A monitor's status depends on what one node can reach, and may be as old as the page. Older releases do not know the role, and refuse the certificate.
