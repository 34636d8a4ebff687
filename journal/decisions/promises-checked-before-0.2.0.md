# The promises, checked from outside before 0.2.0

**Who checked.** A model that had written none of the code, with a recorder and a checker of its own, which are not in this repository. It ran unchanged release binaries as separate processes, on five crowded cores. Most runs were at `aec575ef`. One recorded run and 14 imports were at `fe7193ef`, and two recorded runs and the tries of certificates were at `46be7e5a`. Later commits were not tested.

**The result.** No acknowledged write was lost, no answer about keys was wrong, and no command claimed a success that was none. Promises 59 and 75 were broken in smaller ways.

## What was found

1. **One cut-off node ends a following import** (promise 59). If etcd's clients take new leases while one node of six has lost its peers, `torc import --from --follow` fails within seconds, although the ring serves. That showed in 4 of 4 runs, and not with keys that have no leases, or when the node was killed or retired. It also ended one import after an outage of four seconds. `Store::grant` gives up at the first refusal, which suits its other caller. The command says that it has failed, so nothing is lost. It was open at `46be7e5a`. It has [been fixed](moving-from-etcd.md#one-cut-off-node-ended-the-import) since.
2. **Status said that all was well while a gateway refused all its plain clients** (promise 75). Their certificate had been revoked, or its authority replaced, and only its date was reported. That showed in 4 of 4 tries. `5194c808` mends it, and both cases passed afterwards.
3. **A monitor's status takes a broken link for a silent site.** It errs towards caution, and is [a known issue](../../docs/known-issues.md) now.

A paused import also leaves the markers of those leases that have expired meanwhile. They have no keys, and expire by themselves.

## Whether anything was weakened

The brief makes five promises, and the project's target a sixth. They are the numbers 1 to 9 of [the list](../../docs/promises.md).

At `ba9b2b15`, 87 of the 92 sentences were word for word those of `363cd6d6`. The numbers 59, 60, 63 and 67 promise more, although 60 now lets a gateway's operator admit plain clients. Number 47 adds that a put is refused if its long key would make a lease too large. That narrows number 36 for such leases, on purpose.

The assumptions have two additions. Right answers rest on 32 bits of a view's digest, which was so at `5a8072a8` already. They also rest on `torc found` being run once, and on no volume snapshot from before the ring served being restored. That used to be listed, wrongly, as a matter of progress alone.

The rewording of the list in `aeeeafe0` was read sentence by sentence, and weakens nothing. The promises of the other pages were not compared one by one.

## The method

Each run had nine nodes at three sites with TLS, a gateway, wrong suspicion, and 36 to 81 segments. Clients used gRPC and both libraries, directly and as the gateway's plain clients. Watchers, holders of leases, a lock, a following backup and a following import ran beside them.

The watchers' events give each key's versions. The checker replays every call on the state before its revision, and demands the same answer and the same events. It then looks for a cycle among the dependencies and the order of real time. It noticed each of six records that were spoilt on purpose.

Ten runs of 150 to 240 s had 250 faults:

| fault | times |
|---|--:|
| One or two nodes killed, three to all killed, the gateway killed | 29, 11, 11 |
| Up to four processes paused | 27 |
| Random pairs cut, four nodes cut off, a link between sites broken, a site cut off | 31, 15, 12, 8 |
| One or two disks emptied, or rolled back | 10, 23 |
| Power cut of all nodes, or of one or two | 11, 8 |
| `torc retire`, SIGTERM | 27, 9 |
| Retired nodes started again from old disks | 10 |
| `torc authority renew` while a node was down | 8 |

In four runs each node had an ext4 of its own, which dropped all that was unsynced at a power cut. In three the history lasted 25 s, so that tombstones could be collected, and no backup ran.

## Each promise

| promises | verdict | cases |
|---|---|---|
| 1 to 4, 7 to 9, 11, 28 | kept | 143,026 ordered calls, of which 16,288 were the libraries' functions. 40,131 wrote several keys. Some restarts shifted the wall clock. |
| 5 | kept | After 8 deaths of the gateway, all keys were read within 0.6 s. |
| 6, 29 to 31, 34 | kept | 37,823 ranges, 4,660 scans in pages, 6,707 reads of the past, 3,484 counts and 5,561 deleted ranges |
| 10, 21, 33 | kept | 23 rollbacks, and 18 retired nodes that came back |
| 12 | kept | 13 losses of a site that status had called safe |
| 13 to 15, 18, 68, 88 | kept | The ring was whole again each of the 202 times that this was awaited. |
| 19 | kept | 36 leaves. After 17 of them two further disks were destroyed. Two commands failed and said so, after a leaver had been killed or paused. |
| 25 to 27 | kept | 3,953 refused writes never ran, 1,320 compares were rightly false, and 1,439 writes of unknown outcome ran once. |
| 38 to 40 | kept | 344,333 events, and 1,413 resumed watches |
| 44, 47, 48 | kept | 1,401 leases, seven more with 1,000 to 10,000 long keys, and 2,765 holds of a lock |
| 50, 51 | kept | 5,510 repeats after no answer, and 7,731 after an answer |
| 53, 55 | kept | 105 moments of a following backup |
| 59 | **broken**, see above | All 31 following imports that succeeded were exact. Of those, 21 were from three members, under pauses, compactions and kills. Ten other bulk commands went on beside a dead or cut-off node. |
| 60, 61, 63, 67 | kept | 80 renewals of a node under load, one ring that outlived its old date, three replacements of the authority, and 66 calls by a monitor |
| 75 | **broken**, and mended | |
| 91, 92 | kept | 7,196 adds, 1,825 appends and 4,375 numbered keys |
| 16, 20, 22, 35, 36, 45, 52, 56 to 58, 62, 65, 73, 76, 81, 87, 89, 90 | kept | One to eight cases each, without load, and not every clause |
| 43, 71 | kept in part | Five runs with vanished watchers, and six with full disks or quotas. Filters and failing disks were not tried. |
| 17, 23, 24, 32, 37, 41, 42, 46, 49, 54, 64, 66, 69, 70, 72, 74, 77 to 80, 82 to 86 | untested | |

Both libraries also ran 800 random functions with odd keys, against a dictionary.

## The round's fixes

The earlier reviews' scripts passed three times each. Three were adapted: a wiped founder must not answer, a lease may refuse long keys beyond the first 1,000, and every torn transaction must lie in the window. Nobody else has checked those copies. These further tries found nothing:

- **Founding.** A founder's folder was wiped, copied, copied over, unpacked, linked, or robbed of its notes, in 15 ways. None made a second ring, whereas the control, which was founded anew, did.
- **Sites.** In eight scenes with broken links or dead nodes, status never called a needed site safe to lose.
- **The guard.** None of 400 guarded writes ran after its key had come and gone, nor did a killed import's late bulk file.
- **The window.** 15 lossy recoveries tore 45 transactions, all within the window that every node logged.
- **Leaves.** Nine that could not hand over never exited with 0.

## What this does not show

The load was light, at 50 to 120 calls a second on about 200 contended keys, so narrow races had few chances. The rings had about a dozen nodes at most, and none was upgraded. `torc retire --cancel` was never drawn, and the authority was replaced only without load.

## The check repeated after the last fixes

A second model, which had written none of the code either, repeated the check at `33e1484b` on five very crowded cores. It tested no later commit. **No acknowledged write was lost, and no answer about keys was wrong.** It found three smaller faults:

1. **A second `torc safe-to-stop` for the same node, if it failed, withdrew the first one's turn** (promise 76). A neighbour then got a yes within the minute, in 3 of 3 tries. `188c9cbb` is meant to mend that.
2. **Two killed imports of different prefixes, repeated at the same time, leave a revoked lease that they share.** Each spares it for the other's keys. That showed in 3 of 3 tries, and in none of 3 in which they ran in turn. The lease has no keys, and expires. It is [a known issue](../../docs/known-issues.md) now.
3. **An import that is killed and repeated at once can leave one revoked lease that is not shared.** That showed in 5 of 65 rounds of four kills, and was not traced. A grant that was under way at the kill may arrive late, but 16 tries that aimed at this found nothing.

| what was tried | result |
|---|---|
| Five recorded runs with 112 faults, which now include hanging syncs | All 81,044 ordered calls were right. |
| `unchanged_since` in those runs | 2,749 writes ran and 4,406 were refused as outdated. None ran after a key that it named had changed. |
| 852 random guarded transactions, some nested or named | The 119 that had to be refused were. The others answered like unguarded twins. |
| 31 runs of `torc retire --cancel` under load, some beside a dead, paused or cut-off node | All 42 nodes that were said to stay did so. Two disks were destroyed after 14 of the runs. |
| Eight imports and restores in lanes, while endpoints died, paused or lost their answers, and a client deleted keys | No key was lost, written twice or brought back. |
| Syncs that hung at one to three of five nodes under large writes, and then a power cut | All 1,509 acknowledged writes were kept. With one or two hung disks, every node served. |
| Five donors who kept asking `torc safe-to-stop` | None of 27 turns overlapped. |
| Following imports under faults | All 16 that succeeded were exact, and three more outlasted cut-off nodes. One ended with "a second signal", just as the test's shell ended, which sends paused processes a hangup. 711 tries without that passed. |
| The earlier reviews' scripts, with the counter recipe and the expiry of invitations | Each passed three times. Runs whose folders had been deleted from outside were void, and were repeated. |

**The three adapted scripts were a little milder than their originals.** One let its control pass without an answer. One took any refusal for a full lease, and did not compare the count of keys with what had been acknowledged. One excused a wholly lost transaction if it lay in the window. Copies without those gaps passed three times each. No script bounds the window, which held from 16% to all of a run's transactions.

**The tests that changed since `aec575ef` are as strict as before, or stricter,** by reading. The three that `35cf4c4f` brings back are expected failures, so the ring still does not meet their original bounds.
