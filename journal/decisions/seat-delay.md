# How soon a seat votes again

## The problem

The number of calls for an operator goes with the square of the time for which a dead member's seat has no vote, and
[the design of thin voters](thin-voters.md#how-often-an-operator-would-be-needed) needed that to be 3.5 s or less. Its figures assumed a delay.
This page has the measured one, and the model's answer for the protocol as it was built.

## Three deaths, ten seconds apart

`scripts/three-deaths` loads 100,000 articles into twelve nodes, slows all copies to 1 MiB/s, and kills three members of the largest segment
under Tallgrass's traffic. The delay runs from the signal until the thin member logs that it has caught up, which `scripts/fleet/seat-delays` reads from the
logs. A seat that gets no thin member is not counted. That is so for the third death in one group, since at most two seats are thin.

All runs used an optimised development build with logs at debug level. Those at three sites had twelve virtual machines of two cores, round
trips of 20, 40 and 60 ms, 0.5% of wrong suspicions, and the rate of peak for each node. There the nodes were frozen and not killed, so that no socket told their peers.

| run | segments | seats | delay | root mean square | longest key stall | audit |
|---|---|---|---|---|---|---|
| 12 nodes on one machine, killed | the struck one had 122 MiB | 19 | 1.07 to 1.65 s | 1.41 s | 47 ms | clean |
| the same, frozen | the struck one had 104 MiB | 19 | 1.16 to 1.59 s | 1.39 s | 58 ms | clean |
| 12 nodes at three sites | the struck one had 100 MiB | 15 | 1.46 to 3.39 s | 1.93 s | 389 ms | clean |
| the same, but the three were not all in one large group | up to 100 MiB | 14 | 1.30 to 2.42 s | 1.90 s | 332 ms | clean |
| 36 nodes at three sites, six deaths, copies at 12 MiB/s | 300 of up to 2 MiB | 262 | 1.54 to 3.40 s | 2.27 s | 1,182 ms | clean |

In the first two runs the struck segment was seen to serve with two full and two thin voters, ten seconds after the third death.

The last run is the nearest to a fleet, since each death there freed about 50 seats at once. It had three nodes on each machine of two cores, and
some requests were shed for overload. Its longest stall was that of a page, and was not traced. The shares on time at three sites mean nothing, because one client at one site called the
nodes of all three.

## A tail that stayed thin

A recorder of client traffic, with segments of 16 KiB, found the newest segment of a listing still thin 25 s after a death, while the older ones were filled.
The upper half of a split began its wait for the holder anew, so a tail that split more often than the wait lasts was never due. With the default
settings and a full node, that is any tail which splits once a minute. The upper half now inherits the wait. We also suspected the split that a steward makes before it has a tail
copied, but the story passes without any change to that.

## The model

The model in `testing/durability` now follows the protocol in two more respects. A thin member fills its own copy, and a group that is short of only one
copy waits up to a minute for a reboot before it begins. The model counts whole seconds, so it takes 3 s for the delay. All figures are
times a year, for five replicas at 100 Mbit/s, and ± is two standard errors.

| departures | delay | wait for a reboot | months | calls | with no full copy left | Mbit/s used |
|---|---|---|---|---|---|---|
| all crash | no thin voters | | 6 | 1,445 ± 11 | | 6.1 |
| | 3 s | 60 s | 96 | 0.79 ± 0.03 | 0.034 ± 0.008 | 6.2 |
| | 3 s | none | 48 | 0.77 ± 0.03 | 0.028 ± 0.010 | 6.1 |
| | 2 s | none | 48 | 0.39 ± 0.03 | 0.028 ± 0.009 | 6.1 |
| | 1 s | 60 s | 16 | 0.22 ± 0.08 | 0.050 ± 0.025 | 6.2 |
| | 4 s | 60 s | 16 | 1.3 ± 0.1 | 0.034 ± 0.020 | 6.2 |
| half restart | 2 s | 60 s | 16 | 0.28 ± 0.03 | no near miss | 4.3 |
| | 2 s | none | 16 | 0.28 ± 0.03 | no near miss | 4.8 |
| 90% restart | 2 s | 60 s | 16 | 0.086 ± 0.020 | no near miss | 2.6 |
| | 2 s | none | 16 | 0.090 ± 0.008 | no near miss | 3.5 |

The wait costs nothing that the model can show, because it ends as soon as a second copy is missing. It saves a tenth of the copying when half of
the departures are restarts, and a quarter when nearly all are. The rates are summed from near misses. In the 96 months of the second row three calls
really happened, where that sum expects six.

The model lets a copy use its whole link. The protocol slows its copies down when they make clients late, and the model does not know by how much.
[A later entry](pace-of-repair.md#the-model) puts that in.

```sh
cargo run --release -p torc-durability -- --months 96 --link-mbit 100 --mix 0/0/100 --reboot-grace 0,60
```
