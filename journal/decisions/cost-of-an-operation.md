# The cost of an operation

## The problem

The mix cost about 220 µs of server CPU on a busy ring and 900 at a donor's rate of 213 a second. The aim was 110 and 350, a node at rest for 2 ms a second, and half of peak on 1,000 processes.
**None of those was reached.** This says where the time goes, and what each step gave.

## The profile

These are of a build without LTO, after values had been [compressed](compression.md). The rings had four cores that compilers were using too, so turns were about 10 ms long.

| µs an operation | 6 nodes at 12,000 a second | 16 nodes at 3,400 | 80 nodes at 1,000, on all cores |
|---|--:|--:|--:|
| sockets, in the kernel | 9 | 90 | 329 |
| sleeping and waking | 2 | 22 | 394 |
| connections, encoding and decoding | 20 | 99 | 271 |
| the client port, of which `h2` is nearly half | 21 | 59 | 158 |
| as a replica | 46 | 96 | 229 |
| as a coordinator, with unpacking and maintenance | 37 | 73 | 143 |
| the WAL and syncs | 12 | 83 | 253 |
| all, with the rest | 170 | 652 | 2,473 |

No function has a tenth of a busy ring. The same code costs several times as much on a thin one, where each turn begins with cold caches.

`torc-lab skeleton` sends the same messages and makes the same syncs with no logic, client port or store. With turns of 5 ms it took 17 µs on 8 nodes at 27,200 a second, and 198 on 25 nodes at 5,325.
There, a sync every 25 ms at most gave 131, and datagrams for whatever fits into 1,500 bytes gave 157 (one run each). So the machine alone takes over half of the aim of 350.

## The steps

The first two ran as three rings side by side, three times, on a machine so crowded that the busy rings were often late. Every answer was checked.

| step | alone |
|---|---|
| Profile guidance (`scripts/build-guided`), both with thin LTO | 6 nodes at 9,000: 235, 267 and 239 µs became 213, 223 and 203. 14 nodes at 2,982: 596, 621 and 625 became 574, 529 and 541. |
| One buffer for a page's keys, no timer for a body that has come, smaller futures, cheaper hashing | Nothing beyond the noise: 241, 256 and 222, and 684, 621 and 616. It stays, since it only removes work. |
| Turns of up to 15 ms among many nodes, a sync in every other turn, and bottlenecks that hurry | 80 nodes on four cores, twice each in turn. At 1,800 a second 87.5 and 93.3% on time became 97.8 and 99.4%, for the same CPU. At 600 the CPU fell by 5 and 8%, and the median read rose from 5 ms to 13 and 17. |
| Probes in the packets of heartbeats, and no ranking of witnesses that cannot change | Not measured alone. They were a tenth of a resting node's 20 packets a second, and 4% of its time. |

A node that has a core to itself waits no longer than before, and its syncs are not paced.

## On 32 quiet cores

**A busy ring has become dearer and later.** `SETTLE=20 DURATION=12 scripts/cost 25 85000` ran three times in turn, with thin LTO, no profile guidance and no TLS. Every audit was clean.

| | µs an operation | on time |
|---|---|---|
| `1fdf7a96` | 262, 265, 263 | 99.48, 96.13, 98.30% |
| `49e22d8a` | 289, 286, 284 | 94.69, 88.77, 87.46% |

By the profile, packed values are about 15 µs of the difference. The machine is nearly full at that rate, so a little more cost makes many more late.

A second trial gave `b6e5f4fe` a temporary switch for each suspect, with `SETTLE=12 DURATION=10` and one generator for all. Time allowed only two rounds of the variants, and every audit was clean.

| | µs an operation | on time, % | median read, ms | median edit, ms |
|---|---|---|---|---|
| `1fdf7a96` | 274, 270, 268 | 96.6, 98.5, 98.1 | 30, 28, 28 | 109, 106, 100 |
| `b6e5f4fe` | 290, 282 | 89.8, 93.7 | 38, 37 | 125, 123 |
| the old turns, and no pacing of syncs by crowding | 283, 274 | 96.1, 95.3 | 29, 28 | 142, none |
| `Packing::From(1024)` | 289, 274 | 84.0, 91.0 | 43, 39 | 125, 145 |
| no pacing by the disk's delay, and XXH3 for SHA-256 | 288, 279 | 90.9, 98.2 | 37, 32 | 147, 98 |
| all of those, with `Packing::Never` | 278, 272 | 93.2, 95.0 | 32, 33 | 111, 152 |

No one change explains it, and no variant was adopted. The old turns saved 7 and 8 µs and gave reads their old speed. But edits were slower, and in one run too few succeeded to have a median.
The unchanged build itself differed by 8 µs between the rounds. Smaller caches were a wrong guess, and were not tried: the default has grown from 320 to 512 MiB.

`49e22d8a` also ran once on 1,000 processes, for 10 s at each rate. From 45 s after the load, a node at rest took 6.9 ms a second.

| a second | 2,000 | 4,000 | 8,000 | 10,000 | 20,000 | 42,500 |
|---|--:|--:|--:|--:|--:|--:|
| on time through 12 gateways | | 100% | | 94.6% | 46.3% | 12.1% |
| at all nodes, just after that overload | 99.94% | 84.5% | 3.8% | | | |

The generator got no figure for the gateways' CPU in that run.

## The turns, taken apart

One ring of 25 at `64680b9f` had its settings changed while it ran, in random order, with 6 s at peak for each. There were three such rings. The host withheld so much of the cores from the third
that 35 to 85% were on time, and it is left out. A star marks the first period after the load, which was the dearest of its ring.

| | µs an operation | on time, % |
|---|---|---|
| unchanged | 274, 276* | 99.6, 99.8* |
| always as a large ring, with turns of up to 10 ms and a sync in each | 281*, 272 | 95.8*, 98.4 |
| **always as a small ring** | 263, 269 | 99.0, 99.4 |
| that, with no pacing of syncs and no haste at bottlenecks, as at `1fdf7a96` | 267, 269 | 99.6, 98.6 |
| a small ring, no haste, and turns of 5 ms at most | 280, 265 | 96.5, 99.8 |
| a small ring, no haste, and busy turns of 10 ms with a sync in each | 250, 273 | 99.9, 98.8 |

The differences are hardly above the noise. A ring counted as large from 64 connections, and 24 peers can have that many in their lanes. So now it takes 64 peers.
The commonest miss was a read that was late outside the coordinator's own account (`outside/client_or_network`), as when its process waits for a core.

The last row suggested doubling the turns of busy nodes as soon as they wait for cores. With that and the changes below, fresh rings took 276, 285 and 273 µs with 91.6, 87.9 and 95.1% on time.
In turn with them, `1fdf7a96` took 255, 257 and 260 µs with 97.8, 99.4 and 96.5%. So it was removed again.

A profile by caller, of 8 nodes at 8,000 a second, was as flat as before: allocation 8%, sockets 7%, copying 6%, unpacking values 5.8%, and reads of RocksDB at least 4%. Neither range tombstones nor the combiner stood out. Three small costs were cut:

- The search for a leaf of the cache, 2.6%, now lets its loads overlap within a branch. In 400 indexes of 10,000 leaves, 2.02 to 2.09 µs became 1.64 to 1.91, and in two it stayed at 0.16 (three runs).
  Doing the same among the branches made a warm search 60 ns slower, and was removed.
- The tree of intents, 1.3%, holds them in boxes. Raising a lock's timestamp clones nothing.
- A page's small values are unpacked into shared memory. Neither this nor the last was measured alone.

A cache of unpacked values was not built: it would hit on the benchmark's few articles, and seldom on a real site's. Nor was the least packed size raised. A value of 300 bytes costs a reader 1.3 µs, and saves a donor's link 8.

Caches left cold by a load of bulk files were a wrong guess. Loaded with `--load-by-puts`, `8a05ac96` took 283, 288 and 283 µs with 94.3, 95.8 and 94.8% on time (`SETTLE=8 DURATION=8`).

**The gap remains.** With `SETTLE=6 DURATION=8`, fresh rings ran three times in turn, and every audit was clean.

| | µs an operation | on time, % |
|---|---|---|
| `1fdf7a96` | 266, 284, 261 | 97.8, 93.5, 92.1 |
| `8a05ac96` | 286, 281, 277 | 92.5, 96.5, 89.1 |

## What failed, and wrong guesses

- **Bottlenecks that always hurry.** In a crowded ring of six, nearly every node is the sequencer or holds the tail. That ring took 235 µs at 9,000 a second, where an earlier run had 170 at 12,000. So they ignore crowding only in a large ring.
- **Gathering from half a percent of a core.** Nodes at rest then napped after each packet, which only added wake-ups. It begins at one percent.
- **A page that its replica encodes for the client** was not built. Combining, evaluating and encoding pages took 5 of the 170 µs, and unpacking their values, which has to stay at the coordinator, took 8.
- **A first run of 1,000 processes** began at 8,500 a second after three seconds of warm-up, and almost nothing was on time. The likely cause is that each node had yet to look up its views and dial its peers.

## What is left

Datagrams were tried only in the skeleton, without encryption. Its 40 µs are about 6% of torc's cost at that rate, but they would also spare a large ring its half a million connections.
A node at rest sends heartbeats to some 25 partners every two seconds, and each wakes its receiver for about 100 µs. To go below 2 ms they would have to be rarer, which delays the repair of quiet segments.
