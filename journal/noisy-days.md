# Days on machines that stall

## The problem

Both benches played their days on machines that never stalled, over links without jitter, and so both had 99.99% on time where real machines had far less. A model testing at 5a8072a8 measured 45 virtual machines for 460 s. It then replayed their stalls on 24 processes, which had 98% on time, while an ideal read had 99.98%.

## What was measured, and the fit

One sleeping thread on each machine noted every stall of 5 ms or more, 74,439 in all. A small program sent datagrams between the machines.

| | measured |
|---|---|
| a machine's time in stalls | 0.03% at the best, 0.85% at the median, 24% at the worst, and 3.3% on average |
| a stall's length | 7 ms at the median, 15 at 90%, 36 at 99%, 75 at 99.9%, and at most 200 |
| a round trip beyond its distance | 4 ms at the median, 15 to 18 at 90%, 50 at 99%, and 110 to 120 at 99.9% |

`crates/workload/src/noise.rs` draws from tables of these quantiles, and its tests hold it to within a quarter of them. Stalls came in bursts: a machine with 2% overall had 0.3% in its median 10 s, and 18% in its worst. So each machine's share is drawn anew every 10 s. With fixed shares, a ring could pick a steady machine once and never regret it.

The stalls explain little of the round trips: a random moment lies more than 50 ms before the end of a stall only 0.03% of the time. The rest is modelled as *holds*, in which a machine's link passes nothing while its processes run. That is a guess at the cause, fitted to the effect.

- **A delay drawn for each packet** was rejected unbuilt. TCP keeps the order, so a connection with 1,000 packets a second would always be as late as the worst of them, and a quiet one would not.
- **Pausing the process for the jitter too** is what the first trial did. A node can notice its own pause, and cannot notice its link's, so holds are the harder case for whatever judges a machine's health.
- **Giving each end half of the delay** was my first fit, on the guess that the measured round trips had a donor at either end. The simulator then had 99.98% on time on 45 nodes at 5a8072a8, and showed none of the real fleet's causes. Its floor was also better than the measured one. The present fit gives a donor the whole delay as a steady machine sees it, so a round trip between two donors has it twice. The same 45 nodes now have 97.86%, mostly as `read/round_trip` and `read/peer_overloaded`, which were the real fleet's causes too. The measurement allows either reading, and I chose the one that shows the failure. `--noise 0.5` is about the first fit.
