# Tallgrass at its full size, a third time

## The questions

[Seventy-two nodes](tail-on-many-gateways.md#the-third-run) have had 99.9% at their share of peak, and have borne all of peak's edits, once their machines' tunnels had a core of their own. They held little data, and none died.

1. What share of peak is on time on 400 such machines with 1.5 TB, under churn, and while the central site is lost? Does the audit end, and is it clean?
2. Do the tail's replicas get machines to themselves when every node holds 19 GB?
3. Do repairs keep up with the deaths, and do the moves for balance end?

Only 400 machines have both the tail's load and the cold disks, and a repair that is spread over all of them.

## The answer

**The questions are only partly answered, since the load took nearly all of the machines' time.** It left 90 s of traffic, in which 81.9% were on time and the floor was 96.0%. No site was cut off.

**The run does not count.** We began the traffic with one of the 393 shares two thirds loaded, and the benchmark called 201 of 7.7 million answers wrong. All 248 that its reports name, warm-up included, are pages of history in one stretch of 105,000 articles. That has the size and about the place of the missing share. Only four of the 50 audits had ended when the records were taken. They read only the edited bodies, and were clean.

This is `44f47ac8` with thin link-time optimisation. These things differ from [the second run](whole-site-again.md):

- A node's machine had three cores, of which torc got one core's time. The 50 slowest of 450 machines were left out, by a few seconds of hashing.
- The load had no caps, no limit on cores, and packets of 60,000 bytes. The limits came as the warm-up of 20 s began.
- Seven of the 400 nodes joined empty at that moment, so that the tail had somewhere to go. Four others had been killed to end the load, and stayed dead. One more died after a minute.
- There were 50 gateways, with five cores each. Their machines were not screened.

| | on time | read | page | newest page | edit | floor |
|---|--:|--:|--:|--:|--:|--:|
| all 50 gateways | **81.9%** | 84.6% | 91.6% | 40.0% | 47.9% | 96.0% |
| the 22 whose own floor was at least 99.9% | 96.3% | 99.82% | 98.8% | 48.6% | 61.0% | 99.99% |

The second row was chosen afterwards, and only shows where the loss lies.

## What it showed

1. **Reads at full size are near the target wherever the gateway's machine is sound.** A gateway handled 35,000 packets a second, and its host withheld 0.6 of a core at the median and 2.4 at every tenth. The worst had 5.6% on time, and its own ideal read 45%.
2. **The tail committed 4,500 of 5,000 edits a second and did not collapse,** where it had managed 2,000. But half of them were late, and most newest pages.
3. **The tail had not found five good hosts.** One replica stayed on a node with 59 seats, which used 0.94 of its core and had its window narrowed throughout. Another moved to an empty node whose host withheld 1.1 cores. The sequencer was at times on a node with 63 seats that lost 1.25. Seven empty nodes were about as many as were needed, so there was little choice. Why the first kept its seat was not traced.
4. **Copies took 110 to 190 MB/s,** where they had taken 500 to 750. The run was too short to show a repair's end.

## The load

It took 28 minutes, of which the presplit took its whole wait of three. The first four minutes had 58,000 moves for 21,500 seats, and left nodes with 19 to 79 seats, and two with none.

The mean rate was 20 MB/s a node, at half a core. But each share sends to about 50 nodes in a fixed order, so its ten files in flight all end up waiting for the slowest of them. One such file took 28 s. Half of the shares had ended after 21 minutes, when some were at three quarters. The fourteen nodes that were furthest behind took 8 to 20 MB/s.

Killing the four slowest was a mistake. Their own loaders went on asking the dead nodes for minutes, which we saw late, and had to begin again elsewhere. Those shares were the last.

## Wrong guesses

- That a few seconds of hashing on idle machines finds those that will be starved. Under the load, a tenth of those that had passed lost over a core.
- That larger packets and a third core would halve the load. On 24 machines they had raised it from 13 to 21 MB/s, and the slowest members still set the pace.
- That the first minutes' mean rate says when a load ends. It promised 15 minutes, and the slow shares were visible in the second.

## What the next run needs

- A loader that gives each segment its own lane, and gives up a dead endpoint at once.
- A presplit that ends in under a minute, and gives slow machines fewer seats.
- More gateways, on machines that are judged by their floor under load.
- A few minutes for the tail to settle, with more light nodes than it needs.
