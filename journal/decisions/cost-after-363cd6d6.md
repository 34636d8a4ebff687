# What the fixes after 363cd6d6 cost

363cd6d6 and a450ea86 ran in turn, as release builds on an otherwise idle virtual machine with 32 cores. Each run had a new ring of nine nodes (`torc up --suspect-rate 0.005 -- --history-secs 60`). `torc bench` loaded 200,000 articles, and after 20 s offered 15,000 operations a second for 30 s.

| build | load, s | nodes' CPU in the load, s | server CPU for an operation, µs |
|---|--:|--:|--:|
| 363cd6d6 | 24.1, 24.9, 22.1 | 61.0, 59.8, 51.2 | 376, 397, 353 |
| a450ea86 | 31.9, 28.1, 28.1 | 74.1, 71.6, 70.8 | 374, 400, 357 |

All operations were on time, and no answer was wrong. By the medians a bulk load takes 16% longer. The cause was not isolated, but anti-entropy now compares the rows of bulk files. Ordinary traffic shows no cost beyond the spread of the runs.

In three other pairs of runs, on shared cores and with the new code in the default profile, blind overwrites of over 64 KiB of keys that contended with each other committed 30 to 45% less often. They now lock twice.

## At a368ad24

The method was the same.

| build | load, s | nodes' CPU in the load, s | server CPU for an operation, µs |
|---|--:|--:|--:|
| 363cd6d6 | 24.3, 28.0, 28.1 | 70.2, 59.3, 63.8 | 457, 435, 427 |
| a368ad24 | 24.0, 26.3, 23.0 | 73.3, 74.5, 75.5 | 370, 400, 435 |

All operations were on time, and no answer was wrong. The load takes 17% more processor time. The old build's runs waited longer for the host's processors, so the other figures show no gain.

## At 0cfec576

The command was `SETTLE=20 scripts/cost 9 15000`.

| build | server CPU for an operation, µs | the whole run's CPU, s | median edit, ms |
|---|--:|--:|--:|
| 363cd6d6 | 388, 328, 344 | 354, 302, 325 | 32.1, 30.1, 29.9 |
| 0cfec576 | 340, 380, 332 | 331, 362, 328 | 30.1, 32.2, 30.0 |

All operations were on time, and every audit was clean. The differences lie within the spread of the runs.

## At 30fd1ef8

The command was the same.

| build | server CPU for an operation, µs | the whole run's CPU, s | median edit, ms |
|---|--:|--:|--:|
| 363cd6d6 | 371, 358, 321 | 352, 331, 298 | 32.9, 30.6, 28.7 |
| 30fd1ef8 | 371, 386, 377 | 354, 362, 353 | 30.5, 31.5, 32.1 |

All operations were on time, and every audit was clean. By the medians an operation costs 5% more, and the whole run 7%. The old build's own runs differ by more than that.
