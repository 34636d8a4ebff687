# The layout of repair

*Seats no longer return: see [the last section but one](#since-seats-stay). The rest is as it was decided first.*

## The problem

400 machines hold 19 GB each, and 10% of them depart every hour. A group loses its majority when three
of five members stop within one repair. That happens at a rate of about *distinct groups × repair time²*,
and the two pull against each other: a repair is fast when many machines share it, and that mixes the
groups. The message-level simulator cannot run for a month, so `testing/durability` models only segments, seats
and links, second by second, under the rules of `crates/protocol/src/upkeep`.

Below, **lost** is lost majorities a year and **calls** is calls for an operator a year. One departure
counts once, however many segments it stalls. Both are summed from near misses (the chance, each moment,
that a machine stops whose vote cannot be spared), which settles much sooner than a count. The program
prints the plain counts too. ± is two standard errors over the months, and covers chance alone.
A mix is the percent of departures that are graceful / restarts / permanent crashes. Down times are
log-normal, with a median of a minute and one in ten over 7 minutes.

## The options

f=5, mix 0/50/50, segments up to 512 MiB, 512 KiB chunks, the lowest arc first, repair after 4 s, 12 months a cell.

| borders, heirs, stand-ins | lost, 1 Gbit/s | repair p50/p99, s | lost, 100 Mbit/s | repair p50/p99, s | heaviest machine |
|---|---|---|---|---|---|
| aligned, one, return | 36 ± 1 | 159/304 | 1,780 ± 42 | 1,521/4,475 | 26 to 35 GB |
| staggered, one, return | 68 ± 2 | 159/241 | 3,020 ± 36 | 1,521/3,267 | 26 to 32 GB |
| aligned, scattered, return | 15 ± 1 | 53/73 | 642 ± 20 | 394/925 | 21 GB |
| **staggered, scattered, return** | 23 ± 1 | 41/59 | 633 ± 16 | 234/580 | 21 GB |
| scattered, stay | 108 ± 1 | 41/57 | 492 ± 8 | 72/195 | about 120 GB |

One change at a time from the row in bold:

| change | lost, 1 Gbit/s | lost, 100 Mbit/s |
|---|---|---|
| segments up to 128 MiB | 20 ± 1 | 995 ± 19 |
| segments up to 2 GiB | 112 ± 3 | 721 ± 16 |
| repair after 1 s | 22 ± 1 | 626 ± 16 |
| repair after 30 s | 41 ± 1 | 695 ± 11 |
| repair after 2 minutes | 118 ± 2 | 888 ± 11 |
| repair after 10 minutes | 1,027 ± 22 | 2,539 ± 47 |
| 187 KiB a round trip (6 months) | 108 ± 3 | 733 ± 20 |
| 2 MiB a round trip | 13 ± 1 | 593 ± 14 |
| copy from the newcomer's own site | 27 ± 1 | not run |
| the longest-empty seat first, not the lowest arc | 21 ± 1 | 592 ± 13 |

## The choice

**Scatter a dead machine's seats, return them afterwards, and let borders fall where balance puts them.**
The code does this, and its 512 MiB segments and 4 s wait are at or near the best of what was tried.
Aligned borders are a third better at 1 Gbit/s and no better at 100 Mbit/s, and would tie together the
balancing of all arcs. Staying is a fifth better on slow links, but five times worse on fast ones, and it
piles data on the oldest machines. Levelling that would cost the second copy after all.

**A copy must ask for more on a long link.** At first it asked for 256 rows a round trip, about 187 KiB here, or 3 to
9 MB/s between sites however fast the link was. At 1 Gbit/s that lost eight times as many majorities as 2 MiB would. It
even undid the gain from scattering, since one heir runs many copies at once and fills its link: 86 ± 2, against 108 ± 3.
Now a copy asks for up to twelve such chunks in one, by its round trip and its bandwidth: 0.7 to 2 MiB between sites
at 1 Gbit/s, and still one chunk at 100 Mbit/s. The steward also fills the longest-empty seat first.

The fleet with those rules, and each node's copy bandwidth set to its link, 6 months a row. *Seen* is the count in those
months of lost majorities / calls / calls at which a majority of the disks were gone.

| Mbit/s | f | mix | repair p50 / p99, s | lost | calls | seen | Mbit/s used |
|---|---|---|---|---|---|---|---|
| 1000 | 5 | 0/0/100 | 33 / 59 | 16 ± 1 | 16 ± 1 | 4 / 4 / 4 | 8.4 |
| 1000 | 5 | 0/50/50 | 32 / 59 | 12 ± 1 | 11 ± 0 | 5 / 5 / 1 | 7.2 |
| 1000 | 5 | 0/90/10 | 30 / 56 | 9.5 ± 0.3 | 3.1 ± 0.2 | 4 / 2 / 0 | 6.3 |
| 1000 | 5 | 80/15/5 | 30 / 57 | 0.085 ± 0.019 | 0.055 ± 0.015 | 0 / 0 / 0 | 8.1 |
| 1000 | 7 | 0/0/100 | 31 / 59 | 0.24 ± 0.11 | 0.24 ± 0.11 | 0 / 0 / 0 | 11.7 |
| 1000 | 7 | 0/50/50 | 30 / 59 | 0.15 ± 0.09 | 0.15 ± 0.09 | 0 / 0 / 0 | 10.1 |
| 1000 | 7 | 0/90/10 | 30 / 58 | 0.071 ± 0.041 | 0.011 ± 0.006 | 0 / 0 / 0 | 8.8 |
| 1000 | 7 | 80/15/5 | 30 / 59 | no near miss | no near miss | 0 / 0 / 0 | 11.2 |
| 100 | 5 | 0/0/100 | 233 / 604 | 2023 ± 36 | 2023 ± 36 | 1034 / 1034 / 1034 | 8.1 |
| 100 | 5 | 0/50/50 | 233 / 555 | 686 ± 32 | 670 ± 31 | 338 / 332 / 112 | 5.3 |
| 100 | 5 | 0/90/10 | 233 / 512 | 160 ± 7 | 87 ± 6 | 86 / 45 / 0 | 3.0 |
| 100 | 5 | 80/15/5 | 201 / 518 | 3.6 ± 0.8 | 3.1 ± 0.8 | 3 / 3 / 0 | 7.3 |
| 100 | 7 | 0/0/100 | 215 / 631 | 251 ± 13 | 251 ± 13 | 110 / 110 / 110 | 11.2 |
| 100 | 7 | 0/50/50 | 231 / 567 | 44 ± 2 | 44 ± 2 | 17 / 17 / 3 | 7.4 |
| 100 | 7 | 0/90/10 | 201 / 517 | 5.5 ± 2.1 | 3.8 ± 2.0 | 1 / 1 / 0 | 4.2 |
| 100 | 7 | 80/15/5 | 179 / 523 | 0.018 ± 0.024 | 0.018 ± 0.024 | 0 / 0 / 0 | 10.1 |

So the traffic fits in 100 Mbit/s with room to spare: about a tenth of the link at worst. The trouble
there is the length of each repair. Calls are nearly as common as lost majorities, because a roll call
cannot do without even one lost disk. Wherever *seen* is 0 the estimate rests on few near misses, and
may be off by more than its margin.

## Wrong guesses

- *Scattering lets the whole fleet share a repair.* Only on the receiving side. Once stand-ins return,
  a machine shares its segments with four to eight others, and their uplinks set the pace.
- *On fast links, bandwidth is the limit.* Round trips are.
- *A source at the same site is faster.* One copy is, but all of them then queue at one or two uplinks.
- *Smaller segments repair sooner.* Hardly, when the uplinks are full, and each seat out with a
  stand-in is one more distinct group.
- *Waiting out restarts pays.* It saves traffic that was never scarce. Even with 90% restarts, 4 s gives
  16 and 149 lost a year, and 2 minutes gives 54 and 175.

## What the model leaves out

Nearly all of it flatters the result.

- Departures are independent. No rack or site fails, there are no partitions and no wrong suspicion.
- Copies have the whole link: no clients, no slow disks, no lower limit. The link is shared evenly
  among copies, and what one cannot use is not passed on.
- Balance is ideal. An empty machine replaces a lost one at once and fetches exactly its stretch, one
  segment at a time and at full speed. The real balancer is slower on purpose and moves more, so the
  truth lies between *return* and *stay*.
- Segments are equal, and a steward knows every machine.
- The operator answers at once, so the model does not say how long ranges refuse. Calls leave out disks
  that are lost while a roll call waits, so they are a little low.

The tests hold the model to the closed form for lost majorities, and to the bytes that must move.

## Since seats stay

[The balancer](balancing.md) now gives any seat to any light node, so stand-ins keep what they get and newcomers are filled
from everywhere. That makes seven times as many groups, and repairs them sooner. Calls a
year, over 3 months a cell, with the figure for *return* from above in brackets:

| mix | f=5, 100 Mbit/s | f=5, 1 Gbit/s | f=7, 100 Mbit/s | f=7, 1 Gbit/s |
|---|---|---|---|---|
| 0/0/100 | 1,402 (2,023) | 37 (16) | 42 (251) | 0.12 (0.24) |
| 0/50/50 | 746 (670) | 29 (11) | 13 (44) | 0.10 (0.15) |
| 0/90/10 | 167 (87) | 8.2 (3.1) | 2.5 (3.8) | 0.032 (0.011) |
| 80/15/5 | 3.1 (3.1) | 0.15 (0.055) | 0.003 (0.018) | 0.0001 (none) |

**So f=5 on fast links is two to three times worse**, f=5 on slow ones about the same, and f=7 mostly better. The old figures
assumed an ideal return that the old balancer did not achieve, so the true price is lower, by an unknown amount. At 1 Gbit/s
and 0/50/50, fetching 4 MiB a round trip would bring 29 down to 14, and beginning repairs after 2 s as well to 11. Neither has
been tried on real nodes, where a larger chunk holds clients up for longer.

## To reproduce

A row of 12 months takes about a minute of CPU. The last table is:

```sh
cargo run --release -p torc-durability -- --months 3 --seat-delay 0 --link-mbit 100,1000 --replicas 5,7 \
    --mix 0/0/100,0/50/50,0/90/10,80/15/5
```

The layouts that lost have since been taken out of the model. That dealt the seeds anew: at f=5 and 0/50/50 it now gives
746 ± 20 and 28 ± 1. For the earlier tables, check out `85901ab`, where this page has their commands.
