# Durability with measured repairs, and a site that returns

## The model's repairs

A dead node's data was whole again after [225 s on 45 real machines](forty-five-donors.md), and after [210 s on 30 simulated nodes](../bugs/endless-copies.md#results). Both include the minute's wait. No repair has been timed on 400.

The model of durability still had the rules from before [crowding](crowding.md): a copy waited five minutes for a light machine, which queued five. Half of its lost copies were back after 378 s. With a wait of 50 s after the minute that became 278 s, and with a queue of two, 234 s.
That is still slower than what was measured, where the last copy took as long as the model's median one. We left it so, since its copies get only 58 Mbit/s.

All figures are times a year, and ± is two standard errors.

| | months | calls | with no full copy left | half of the copies are back, and 99% |
|---|--:|--:|--:|--:|
| all crash | 36 | 0.90 ± 0.06 | 0.063 ± 0.020 | 234 s, 476 s |
| half restart | 6 | 0.62 ± 0.04 | no near miss | 234 s, 374 s |
| 80% leave, 15% restart | 6 | 0.0036 ± 0.0009 | no near miss | 222 s, 399 s |
| all crash, at 50 Mbit/s | 8 | 1.2 ± 0.2 | 0.17 ± 0.05 | 286 s, 868 s |
| all crash, at 25 Mbit/s | 4 | 25 ± 2 | 8.1 ± 0.8 | 779 s, 6,887 s |
| 20% crash each hour, votes after 2 s | 6 | 13 ± 1 | 3.4 ± 0.3 | 283 s, 1,481 s |
| all crash, seven replicas | 4 | no near miss | no near miss | 262 s, 917 s |

The first row had been 0.9 and 0.08, so its change is within the error. Four months say little about seven replicas, and the manual keeps its earlier bound for them. The outages of whole sites were not run again.

```sh
cargo run --release -p torc-durability -- --months 36 --link-mbit 100 --mix 0/0/100
```

## A site that was away for two minutes

The aim is that it is whole within one. Both of these runs are of one seed on 18 simulated nodes, and nothing was changed for them.

- With 55 seats a node, three small writes a second for each node and no limit on links, all 336 thin seats had their holders back **4 s** after the cut had ended.
- `torc-sim days lost-site-a --nodes 18 --links 100 --seconds 120 --segment-kib 512 --transitions` has the share of peak, values of full size and donors' links. The site's nodes took 255 seats within **7 s**, and no return was offered after the fifth second. The run was stopped after ten, and the thin seats were not counted.

A holder fetches only what was written meanwhile. If an edit has 5 KB, a node misses about 40 MB in two minutes of peak, which its link carries in three or four seconds.
Neither run has cold disks, or hundreds of nodes that return at once, and no real site's return has been timed with today's rules.
