# A bare majority does not wait for its turn

**The problem.** When a site goes, nearly every group wants a thin member, and stewards spread those changes over 12 s so as not to disturb clients. Groups that had two seats at that site
have a bare majority meanwhile. If one more machine dies then, and the site comes back from a power cut, the group needs `torc recover`. A script on 15 real processes showed it, with a crash five seconds after the cut.

**The change.** A group with no vote to spare makes its offer at once. Its second thin seat, the seats of groups that still have four voters, and all returns keep to the pace.

| | before | after |
|---|--:|--:|
| the script, with a crash after 5 s | 2 of 54 segments need a person | none, in 3 of 3 runs |
| `torc-sim days lost-site-a --nodes 45 --seconds 20 --warm-up 5`, on time, two seeds | 99.43%, 99.47% | 99.56%, 99.70% |

The simulator's second build also had eras and distinct revisions, so its row shows only that the feared cost to clients did not appear at that size.

**The model** now has outages of sites (`--site-outages`). It lets a thin seat crowd a site while another is dark, as the protocol does, and makes no bulk copy for an outage.
With 1,000 outages of five minutes a year, links of 100 Mbit/s and half of all departures for good, four simulated months have about 330 outages:

| seats vote after | calls seen | calls a year, from near misses |
|---|--:|--:|
| 3 s | 24, or one outage in 14 | 17 |
| 8 s, about the mean of the old pace | 49, or one in 7 | 44 |

No data was at risk in any. The near misses give a quarter of the count, because they leave out the case in which the outage comes second, so the count is the figure to use.
Three seconds of deaths on either side of an outage account for about one call in 40 outages. The rest is not traced. Groups that already have two thin seats, and so can get no third, are the likely cause.
