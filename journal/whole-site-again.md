# Tallgrass at its full size, a second time

## The questions

1. With 1.5 TB on 400 donors' machines, what share of peak is on time under churn, and while the central site is lost? Does the audit end, and is it clean?
2. Where does the time go, in the load and in the day, beside the least that these machines could need?
3. Does the tail bear 5,000 edits a second from dozens of gateways, whose messages share no packets?

[Forty-five nodes](forty-five-donors.md) had 99.9% at their share except during a repair, and showed the tail near its limit. They cannot show a ring in which every node talks to hundreds of peers, or a repair that is spread over 400. A machine's disk holds one full node, so this takes 400.
