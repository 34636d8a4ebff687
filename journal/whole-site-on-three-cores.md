# Tallgrass at its full size, a third time

## The questions

[Seventy-two nodes](tail-on-many-gateways.md#the-third-run) have had 99.9% at their share of peak, and have borne all of peak's edits, once their machines' tunnels had a core of their own. They held little data, and none died.

1. What share of peak is on time on 400 such machines with 1.5 TB, under churn, and while the central site is lost? Does the audit end, and is it clean?
2. Do the tail's replicas get machines to themselves when every node holds 19 GB?
3. Do repairs keep up with the deaths, and do the moves for balance end?

Only 400 machines have both the tail's load and the cold disks, and a repair that is spread over all of them.
