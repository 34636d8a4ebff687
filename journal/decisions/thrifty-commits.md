# Asking three replicas where five were asked

## The problem

An edit of five keys cost about 2,000 µs of server CPU, and the aim was 1,000. **This entry gains about a tenth, so the aim is still far off.**

A profile with call graphs of `22531ea` divides the cost as follows. It is of 10 nodes on 8 cores at 2,500 edits a second, and the rows are rounded.

| µs of an edit's 1,817 | |
|--:|---|
| 455 | checkpoints and RocksDB |
| 265 | finding and storing the versions |
| 190 | sockets and syncs |
| 180 | intents and locks |
| 120 | encoding and decoding |
| 110 | copies for balance |
| 100 | the coordinator |
| 60 | the managers |
| 45 | anti-entropy |
| 290 | the client's port, the runtime and the rest |

Across those rows, 115 µs were spent in `malloc` and 170 in `memcmp`. So the rows that the commit protocol owns came to about a third, and
no change to it alone could halve the cost.

## What was changed

**Only a majority is asked.** [The page on commits](../../docs/design/commits.md#the-steps) has the rules. For an edit in five segments of which none is hot, counted from the code:

| | before | after |
|---|--:|--:|
| prepares, and their replies | 50 | 30 |
| proposals, and their replies | 10 | 6 |
| decisions, and their confirmations | 50 | 30 |
| versions for bystanders | 0 | 10 |
| messages that close the record | 5 | 5 |
| all messages | 115 | 81 |
| requests that wait for a sync while the client waits | 30 | 18 |
| syncs in a row | 2 | 2 |
| intents written and deleted | 25 | 15 |
| writes of a transaction record | 10 | 6 |

No safety argument changed, so the models did not either. A member that is not asked is one whose messages were lost, and its versions come as they would
with a repeated decision. The one new temptation is to count a bystander as having confirmed the commit, since it has been sent the writes. That is the planted bug
`bystanders-confirm`, whose story loses an acknowledged write.

**Short keys lie inline.** A key was a `Bytes`, which allocates when it is decoded and again when it is first cloned, and a prepare names its key four or five times.
In one profile each, `malloc` fell from 114 to 71 µs and decoding from 90 to 62, though a part of that belongs to the first change.

## The figures

All are from virtual machines of 8 cores that also ran the load, timed alternately, without whole-program optimisation. Their hosts were noisy, and nothing here was measured on 32 cores.

```
scripts/measure 10 --articles 60000 --mix edit=1 --rate 2500 --warm-up 25 --duration 25
```

| edits alone | commit | server CPU, µs | on time, % |
|---|---|---|---|
| 10 nodes, 2,500 a second | `22531ea` | 1,997, 2,111, 2,050 | 100, 99.93, 100 |
| | `cf2d591`: inline keys, and the store's and admission's changes | 2,102, 2,042, 2,708 | 95.6, 100, 65.1 |
| | `ccdb26a`: and only a majority | 1,886, 1,893, 1,877 | 100, 100, 100 |
| 10 nodes, offered 4,500, which is too many | `cf2d591` | 2,004, 2,119 | 69.8, 67.6 |
| | `ccdb26a` | 1,687, 1,726 | 83.3, 83.1 |
| 50 nodes, 400 a second | `22531ea` | 11,701, 11,070, 9,898 | 99.63, 99.72, 99.52 |
| | with both changes alone | 10,435, 8,662, 8,832 | **97.78**, 99.60, 99.55 |

- A full machine does a fifth more edits. One with time to spare gains less, because a node that is less busy takes shorter turns, and so sends more packets and syncs more often.
- On 50 nodes, where messages seldom share a packet, an edit took 73 packets in place of 90, and 14 to 16 syncs in place of 17 to 21.
- **The whole mix gained nothing that two runs can show**: 219 and 208 µs an operation at 20,000 a second on `cf2d591`, and 214 and 217 on `ccdb26a`. Each of its edits
  is stamped, so it still asks all five for its tail's locks and for its proposal.
- The inline keys cannot be told apart from the noise in any total.

## The price

A member that stalls among the chosen three now costs an edit a hedge. These are days of the simulator, `torc-sim days --nodes 50 --seconds 40`, with seed 0 and an early form of the change.

| day | on time before, % | after | an edit's p99 before, ms | after |
|---|--:|--:|--:|--:|
| ordinary | 99.937 | 99.933 | 148 | 151 |
| a slow disk | 99.938 | 99.934 | 167 | 186 |
| packet loss | 99.932 | 99.916 | 164 | 185 |
| a paused machine | 99.939 | 99.925 | 164 | 184 |
| a bad hour | 99.970 | 99.971 | 148 | 149 |
| a lost site | 99.824 | 99.843 | 245 | 246 |
| breaking news | 99.915 | 99.918 | 148 | 164 |
| bots | 99.920 | 99.926 | 165 | 182 |

The medians rose by a millisecond at most on the ordinary day. With seeds 1 and 2 it missed 229 and 236 operations before, and 233 and 247 after.

An acknowledged write is now on three disks at first, where in practice it used to be on five. The other two sync it with their next write or heartbeat. The promise has always counted on three.

On real processes, `scripts/fail-under-load 10 12000 50000` pauses one replica of the tail and kills another. Two runs of each commit had clean audits and no wrong answer. The worst second was 100 and 99.98% on
`cf2d591`, and 99.97 and 100% on `ccdb26a`. An edit's p99 was 57 and 58 ms before, and 59 and 64 after.

## What was left

- **Hot segments still lock at five**, since a replica that lacked a write made its readers ask twice. Replicas have since begun to send the values of young versions unasked.
  With the exception taken out, four simulated days were as good: 99.943, 99.944, 99.940 and 99.928%, against 99.946, 99.937, 99.940 and 99.927 (ordinary, a paused tail, a lossy tail and breaking news). It has not
  been through the stories or run on real processes, and is the next thing to try for the mix.
- **One message for a turn's transactions in a segment, and cumulative confirmations**, were not built. Messages already share packets and syncs, and the whole announcement costs its coordinator 25 µs.
- **Anti-entropy** walks each entry of the change index eight times at each replica, only to find that nothing is missing. A digest for each second would save about 3%.

## Wrong guesses

- *The proposal can go to any nearest three.* It then waited a second time for the member whose slow disk had just held up the locks. It now goes to those that locked, and to all five if the locks needed a hedge.
- *Heat is found as before.* A replica sees no conflict with a write that it has not locked, so segments became hot later and cooled again. The threshold is now three fifths of what it was.
- *The newest page had become slower*, with a p99 of 110 ms in place of 52 on six days of six. But those days shared one seed, and with another seed it was the old code that had it.

## A story that measured the distance

`a_silent_member_costs_a_hedge_and_no_timeout` demanded a commit within 200 ms, and once took 202. Over 200 seeds, 191 of its 1,000 commits took that long, and it had passed by the luck of its one seed. None of them had
timed out or aborted. Each had one hedge, after 87 ms at most, and then two round trips to the furthest site, which took up to 169 ms. So the story was wrong. It now allows 100 ms until the hedge and 200 ms after it, runs eight seeds,
and also demands that there is no second hedge, no abort and no recovery.

A flat 100 ms let a hedge pass that was 40 ms late, which the first story had caught. The limit now follows the distance of the members. With a hedge delayed on purpose, both stories pass at 10 ms and fail at 20 ms, and both fail without a hedge. [The 200 ms in all have since come back](../bugs/tests-that-were-eased.md) wherever the distances allow them.
