# Stamps from named replicas

The chain that this entry describes has since been replaced by [a sequencer](sequencer.md).

## The problem

A commit into [the hot listing](hot-listing.md) took three round trips to a majority: lock, stamp, accept. At a site
that is 40 ms from its majority, no tuning brings that under 150 ms at p99. Readers of the newest page wait for
stamped writers, so they pay for it too.

## The options

| form | commit | the way from the last lock to the decision | messages | trips | steps |
|---|---|---|--:|--:|--:|
| fence | `6ed7632` | no stamps: direct votes, and readers hold writers back | | | |
| long | `85901ab` | the coordinator asks three replicas for stamps, then relays the votes | 16 | 2 | 4 |
| direct | `7afc1a8` | three named replicas each send their stamp to all five managers | 20 | 1 | 3 |
| chain | `a90dc46` | three named replicas stamp one after another, and the last proposes | 12 | 1 | 5 |
| chain 2 | `1419c96` | the same, but the last says when it has, so a break is noticed sooner | 13 | 1 | 5 |

Neither short form stalls when a named replica dies. The coordinator names replicas that have just granted their locks,
so only commits under way meet a dead one. For those it takes a higher ballot, whose promises bring stamps, and goes on as
in the long form. Each short form passed the simulator's tests and 2,000 or 3,000 seeds before it ran on real processes; chain 2 had only the seeds by then.

## In virtual time

`testing/sim/examples/tail.rs` at `c6ba2ff`: 25 nodes, round trips of 20, 40 and 60 ms plus up to half, 500 edits and 200 newest
pages a second, five seeds of 10 s. *Slow* stops 1% of the coordinators for up to 150 ms. The other faults strike a replica of the tail;
*pause* stops it for 0.5 s in every 2. Times are p50/p99 in ms. Late is beyond 350 ms for an edit and 200 for a page.

| case | form | commit | edit, with its read | late, % | newest page | late, % |
|---|---|---|---|--:|---|--:|
| plain | long | 83/173 | 109/227 | 0.04 | 123/226 | 1.4 |
| | direct | 59/120 | 85/175 | 0.04 | 90/222 | 1.3 |
| | chain 2 | 58/119 | 85/174 | 0.03 | 90/235 | 1.4 |
| slow | long | 83/181 | 110/252 | 0.08 | 158/309 | 15.7 |
| | direct | 59/129 | 86/226 | 0.04 | 155/326 | 14.6 |
| | chain 2 | 59/127 | 86/223 | 0.04 | 153/306 | 14.2 |
| kill | long | 85/277 | 112/343 | 0.88 | 181/987 | 38.3 |
| | direct | 60/204 | 87/279 | 0.50 | 160/888 | 31.8 |
| | chain 2 | 60/299 | 87/348 | 0.95 | 162/956 | 32.5 |
| pause | long | 83/240 | 110/323 | 0.44 | 160/729 | 19.2 |
| | direct | 59/187 | 86/335 | 0.96 | 149/758 | 19.7 |
| | chain 2 | 59/167 | 85/309 | 0.64 | 97/748 | 18.0 |
| leave | long | 84/326 | 110/364 | 1.18 | 126/856 | 12.6 |
| | direct | 59/256 | 86/300 | 0.53 | 91/993 | 12.5 |
| | chain 2 | 59/263 | 85/300 | 0.44 | 91/775 | 11.9 |

The first chain was within 0.4 points of chain 2 for edits, and 1.5 for pages. For each edit, readers included, the ring sent
101, 105 and 98 messages in the long form, the direct one and chain 2. The tail's replicas exchanged 37, 31 and 30 packets with other
nodes, and 10, 20 and 14 with each other. Only the latter can be batched in a large ring.
A first setting with segments of 64 KiB left 33, 21 and 32% of the pages late without any fault, in the long form, the direct one and the chain.

After the newest page had been shortened, `3c34d30`, the long form against chain 2 merged into it, `12e3545`:

| case | commit | edits late, % | newest page | pages late, % |
|---|---|---|---|---|
| plain | 83/172, 59/119 | 0.04, 0.04 | 124/178, 85/175 | 0.6, 0.5 |
| kill | 145/279, 100/263 | 0.83, 0.66 | 174/752, 128/774 | 28.0, 16.7 |
| pause | 85/232, 60/169 | 0.24, 0.30 | 137/462, 111/479 | 12.7, 11.2 |
| leave | 84/287, 59/161 | 0.74, 0.36 | 130/797, 88/657 | 13.9, 8.9 |

## On real processes

Nine nodes in three network namespaces, joined by a delay line, with real syncs and 10,000 articles. The mix is ten edits, one bare
append and four newest pages; the appends give the time of a commit. *Slow* stops one node for 150 ms in every 1.5 s. *Kill* ends
a replica of the tail 3 s into the measurement. On time counts the requests sent to the other nodes. Packets and CPU are the
whole ring's for each commit, readers included. A cell lists the runs in order, and a dash is a percentile among operations never served.

**The machine was busy with other work, and the noise is as large as the effect.** Placement differed between runs too.
No run had a wrong answer, and every audit that was reported is clean.

Alternately, 500 edits a second for 15 s, on twelve shared cores. Where it says none, the benchmark gave no report in time:

| case | form | commit | edit, with its read | newest page | on time, % | packets | CPU, ms |
|---|---|---|---|---|---|---|---|
| plain | fence | 670/-, -/-, 1835/- | 866/-, -/-, 2173/- | 1161/-, -/-, -/- | 16.6, 2.2, 5.1 | 62, 129, 39 | 10.8, 26.3, 12.3 |
| plain | long | 90/185, 97/215, 87/168 | 129/247, 135/270, 119/223 | 122/214, 129/218, 110/199 | 99.5, 98.5, 99.8 | 27, 25, 31 | 3.3, 3.6, 3.6 |
| plain | direct | 81/182, 75/180, 89/160 | 127/252, 115/222, 133/254 | 111/216, 107/201, 123/240 | 99.2, 99.7, 98.5 | 25, 25, 26 | 3.4, 2.7, 2.9 |
| plain | chain | 87/232, 51/103, 74/143 | 132/348, 75/144, 110/203 | 143/301, 78/141, 101/214 | 96.1, 100.0, 99.3 | 22, 34, 26 | 3.2, 4.3, 3.0 |
| slow | fence | 1577/-, none, none | 1864/-, none, none | -/-, none, none | 5.6, none, none | 67, none, none | 15.9, none, none |
| slow | long | 90/296, 112/307, 77/153 | 128/348, 174/380, 104/268 | 127/285, 154/322, 137/227 | 97.6, 95.9, 99.0 | 27, 22, 35 | 2.7, 2.7, 4.0 |
| slow | direct | 68/286, 82/189, 97/247 | 105/325, 135/289, 152/363 | 103/311, 119/274, 177/372 | 97.0, 98.0, 89.2 | 28, 25, 23 | 3.4, 3.0, 2.7 |
| slow | chain | 85/176, 71/198, 90/183 | 124/270, 114/249, 138/273 | 150/267, 99/258, 151/281 | 95.0, 99.0, 94.2 | 24, 28, 25 | 3.4, 3.3, 3.2 |
| kill | fence | none, 880/-, -/- | none, 973/-, -/- | none, 2488/-, -/- | none, 18.7, 0.0 | none, 53, - | none, 9.9, - |
| kill | long | 115/361, 257/-, 182/348 | 190/446, 386/-, 247/465 | 168/803, 324/-, 214/967 | 87.4, 33.9, 80.4 | 23, 12, 17 | 2.9, 2.4, 3.1 |
| kill | direct | 88/-, 112/441, 168/- | 168/-, 165/730, 222/- | 175/-, 150/1260, 207/- | 85.2, 87.6, 71.5 | 24, 22, 19 | 3.0, 3.1, 3.3 |
| kill | chain | 144/372, 90/213, 153/418 | 182/425, 155/317, 191/477 | 205/1041, 150/530, 202/819 | 83.6, 90.5, 82.9 | 22, 22, 26 | 3.7, 2.9, 4.0 |

Alternately for 12 s, on five cores of their own but a shared disk. Syncs took 3 to 5 ms in four of the chain's six measurements, and under 1.5 ms in all the others.
The series was broken off for that:

| case | form | commit | edit, with its read | newest page | on time, % | packets | CPU, ms |
|---|---|---|---|---|---|---|---|
| plain | long | 83/180, 78/164 | 111/230, 102/206 | 108/197, 105/197 | 99.9, 99.9 | 34, 35 | 3.5, 3.5 |
| plain | direct | 56/121, 59/120 | 82/163, 84/172 | 81/143, 81/146 | 100.0, 100.0 | 35, 34 | 3.9, 4.0 |
| plain | chain | 86/183, 54/159 | 121/246, 78/206 | 115/236, 80/211 | 99.0, 99.1 | 29, 33 | 3.6, 3.8 |
| slow | long | 74/189, 74/147 | 100/265, 101/210 | 137/213, 135/234 | 99.5, 98.8 | 35, 35 | 3.8, 3.9 |
| slow | direct | 60/130, 52/184 | 90/231, 83/220 | 137/240, 81/231 | 97.8, 99.3 | 34, 35 | 4.0, 4.1 |
| slow | chain | 84/220, 81/212 | 112/251, 119/259 | 107/269, 136/284 | 97.9, 96.6 | 29, 28 | 3.4, 3.3 |
| kill | long | 134/231 | 186/305 | 156/688 | 93.7 | 29 | 3.7 |
| kill | direct | 110/205, 56/166 | 152/264, 116/214 | 189/801, 100/494 | 94.5, 95.4 | 34, 32 | 3.7, 3.9 |
| kill | chain | 137/458, 148/512 | 177/593, 193/578 | 195/1295, 197/1443 | 84.2, 82.4 | 25, 27 | 4.3, 3.9 |

So the forms were also run at the same time, on those five cores, to give them the same noise. 250 edits a second each:

| case | form | commit | edit, with its read | newest page | on time, % | packets | CPU, ms |
|---|---|---|---|---|---|---|---|
| plain | long | 104/228, 98/198, 107/213, 97/177 | 138/294, 136/294, 147/300, 141/257 | 118/220, 125/252, 135/237, 127/230 | 99.4, 98.9, 98.5, 99.2 | 34, 35, 33, 34 | 4.7, 4.4, 4.4, 4.0 |
| plain | direct | 78/150, 71/184, 72/179, 74/146 | 118/226, 104/235, 108/228, 116/231 | 105/194, 97/232, 99/217, 103/201 | 99.8, 99.6, 99.1, 99.7 | 37, 37, 37, 36 | 5.0, 4.2, 4.8, 4.1 |
| plain | chain 2 | 81/187, 77/159, 77/191, 80/145 | 118/249, 111/233, 117/267, 123/237 | 102/240, 110/235, 103/224, 111/204 | 99.2, 99.2, 99.1, 99.7 | 32, 33, 32, 32 | 4.4, 4.1, 4.7, 3.8 |
| slow | long | 109/261, 134/269, 118/240, 94/184 | 156/369, 185/333, 162/310, 144/299 | 146/333, 152/332, 143/293, 138/237 | 96.4, 94.4, 96.6, 97.5 | 33, 31, 34, 36 | 4.7, 4.4, 4.2, 4.4 |
| slow | direct | 87/183, 88/243, 80/280, 76/181 | 133/275, 140/338, 127/331, 121/320 | 121/269, 138/336, 115/306, 116/339 | 97.7, 95.4, 96.5, 96.2 | 34, 33, 38, 37 | 4.8, 4.1, 4.6, 4.0 |
| slow | chain 2 | 88/162, 88/226, 85/290, 85/217 | 134/248, 132/322, 143/346, 118/270 | 117/263, 136/310, 123/329, 116/259 | 98.2, 97.9, 96.4, 97.8 | 31, 31, 33, 34 | 4.5, 4.2, 4.2, 4.0 |
| kill | long | 131/-, 106/503, 122/428, 150/294 | 204/-, 190/-, 197/642, 206/359 | 144/-, 141/-, 147/573, 170/769 | 78.7, 87.0, 90.7, 90.1 | 32, 32, 31, 34 | 4.7, 4.7, 4.6, 4.7 |
| kill | direct | 95/617, 91/337, 91/384, 93/441 | 167/905, 163/646, 169/663, 148/532 | 143/1186, 158/668, 140/791, 125/801 | 86.0, 87.9, 92.1, 91.0 | 31, 34, 32, 34 | 4.9, 4.4, 5.0, 4.6 |
| kill | chain 2 | 129/818, 114/959, 85/-, 126/535 | 174/-, 167/1037, 166/-, 166/703 | 182/-, 150/1137, 139/-, 158/1005 | 80.4, 85.7, 85.5, 88.3 | 29, 31, 31, 31 | 4.7, 4.5, 4.4, 4.4 |

Without delays, and starved of CPU, two or three rings at a time took 3,000 or 4,000 appends a second. On time, in %:

| form | seven rounds |
|---|---|
| long | 99.9, 95.7, 15.7, 18.6, 21.9, 71.6, 74.1 |
| chain 2 | 96.2, 90.0, 34.6, 0.0, 14.9, 60.8, 92.4 |
| direct, in the last four | 14.9, 29.2, 0.0, 89.6 |

## The choice

The fence is far behind in every case. Between sites both short forms save the trip: about 25 ms of a commit at the median and 50 at p99.
With a replica killed, the simulator favours the short forms and the real processes do not: side by side, 86.6% were on time in the long
form, 89.2% in the direct one and 85.0% with chain 2, whose runs overlap. The direct form is as fast as the chain, and perhaps
steadier, but costs the tail's replicas 13 more sends and receipts for each edit, and they are the ring's scarcest nodes.

Within one site there is no trip to save, and the chain waits in the replicas' queues four times instead of twice. It lost
five of those seven rounds. So the coordinator uses **the chain if its majority is 12 ms away or more and it knows of no overload, and
otherwise the long form**, which it needs anyway to take over from a broken chain.

What is kept, `134e7b8`, side by side with the long form at `3c34d30`, on twelve very busy cores. The commits differ in a few other changes too:

| case | form | commit | edit, with its read | newest page | on time, % | packets | CPU, ms |
|---|---|---|---|---|---|---|---|
| plain | long | 99/172, 118/205 | 127/237, 154/279 | 110/206, 128/229 | 99.6, 99.3 | 38, 32 | 5.3, 3.9 |
| plain | kept | 84/157, 90/189 | 107/205, 126/234 | 84/182, 97/265 | 99.9, 99.5 | 35, 31 | 5.1, 3.7 |
| slow | long | 138/365, 197/470 | 191/450, 275/530 | 158/682, 238/499 | 90.3, 68.7 | 30, 21 | 4.0, 2.9 |
| slow | kept | 100/244, 138/389 | 150/307, 209/522 | 113/321, 162/490 | 97.4, 86.1 | 29, 22 | 3.8, 2.8 |
| kill | long | 178/608, 245/- | 239/864, 382/- | 207/1642, 354/- | 75.8, 40.5 | 26, 17 | 3.3, 3.1 |
| kill | kept | 149/395, 190/702 | 197/642, 268/1139 | 176/1201, 230/1594 | 88.6, 65.7 | 27, 20 | 3.2, 3.0 |

## Wrong guesses

- *Named replicas are what a dying replica punishes.* Not if they are named after the locks, and can be taken over from.
- *A timeout tells a broken chain.* It also fired on slow disks, for hundreds of commits in a run, and added to their syncs.
  Now the last replica says at once that it has proposed.
- *The floor of the round trips is the distance.* On one starved machine it rose, and 46% of the commits took the chain.
  With the shortest round trip ever seen, none does.
