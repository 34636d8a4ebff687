# Cutting the power on separate machines

Five runs on nine virtual machines lost no acknowledged write and gave no wrong answer, and the ring came back by
itself every time. One way to lose everything was found by construction, and is fixed. Some faults cost more time
than they should.

## The promises checked

| promise | by | result |
|---|---|---|
| An acknowledged commit is saved; transactions are strictly serializable; a range read is whole and of one instant | the drill's checker, and the benchmark's checks and audit | kept |
| A fault may delay or refuse an operation, and never makes it wrong; a node catches up before it answers | the same, with clients at every node | kept |
| A crashed coordinator's transactions resolve within 10 s | only indirectly: after a node lost power, commits on the contended keys never paused for a second | not tested key by key |
| The whole ring restarts with no operator | `/health`, `torc status` | kept, 17 times |
| Losing a site stops nothing | the drill's list of silences | kept, but see the second site below |
| A short restart copies only what it missed | `bytes_copied` | kept in run 1; hidden by balancing in run 3 |
| A torn end of the log is not taken for damage | constructed tears | **broken**, now fixed |

## The runs

Nine machines of 4 cores, one node each, at three sites with round trips of 20, 40 and 60 ms. The clients' machine was
next to every node. Losing power kills the process without closing its connections, and drops what was not synced.

```
torc node --data DIR --listen IP:7000 --client IP:2379 --site SITE --insecure --join PEERS
torc-lab drill --endpoints CLIENTS --duration 280s --clients 48
torc bench --endpoints CLIENTS --articles 20000 --rate 2000 --duration 270
```

| | 1 | 2 | 3 |
|---|---|---|---|
| code | ee37cae and the fix below | the same | 7de7499 |
| setting | as above | `--segment-kib 128 --suspect-rate 0.005`, 190 to 330 segments; 3,000 articles at 1,500 a second, `--keys 128`; 220 s | as above; 170 s |
| power cuts: one node, one site, all | 2, 3, 5 | 2, 2, 5 | 1, 1, 4 |
| among them | during handoffs; three within 10 s; two sites 5 s apart | all nodes 6 s after one, and 7 s after a site; rubbish appended to every log; a start spread over 16 s | during handoffs; two within 6 s; all nodes 7 s after a site, and 4 s after a partition |
| also | a site cut off for 18 s; a disk at 10 operations a second for 25 s | | a site cut off for 14 s; the same slow disk |
| drill: calls, acknowledged commits | 57,891, 16,867 | 44,046, 13,377 | 31,787, 9,080 |
| benchmark: operations, keys audited | 540,535, 179,281 | 323,061, 52,328 | 329,683, 155,171 |
| violations, wrong answers, audit findings | none | none | none |

After a cut of all nodes, every node was healthy 1 to 2 s after the processes were started, and commits resumed
within about 2.5 s. The newest page of recent changes took 2 to 9 s more to be on time again. With the start spread out,
the drill's commits resumed 3 s after the last node. These stores held at most 115 MiB; a full log takes longer to replay.

In run 1, a node with 60 MiB that was away for 2 s copied 1.3 MiB. In run 3 the balancer gave the same kind of node
new segments within seconds, so its counter says nothing. A node that was away for 12 s had been replaced, and came back
to nothing.

A fourth run, on `6a2863e` with `--suspect-rate 0.005`, cut one node twice, a site twice and all nodes three times in 200 s.
The drill judged 42,795 calls with 12,361 acknowledged commits, and the benchmark 400,669 operations and 165,467 keys; neither
found anything. With the power off for 2 s, commits paused for 3.6 to 4.2 s.

A fifth, on `0f4efdb`, tested [the store's own log](storage.md). Under 8,000 operations a second, a quarter of them edits, each node wrote
2.8 to 4.5 GB of log, so files were being folded and recycled throughout. One node lost power twice, a site twice and all nodes four
times, two of those 8 s apart. The drill judged 34,541 calls with 9,282 acknowledged commits, the benchmark audited 885,394 keys, and
neither found anything. No store was set aside. With the power off for 2 s, commits paused for 3.3 to 3.8 s.

## What failed

**A torn log made a node throw its store away.** RocksDB was told to forgive a log that is cut short, and nothing else.
But a file system may also leave zeros or rubbish in blocks that were never synced. Of five such tears, four made the
node set its store aside and begin empty, which after a blackout could happen to a majority. These machines never
produced such a tear by themselves.

Now the store notes in `SYNCED`, after each sync, how far the log has come. If the log has a flaw, a read-only pass finds
out whether all that was noted lies before it. If so the tail is dropped; if not, the store is damaged. Run 2 put rubbish
at the end of all nine logs after a cut, and all nine nodes dropped it and served. The limits:

- The note is not synced itself, so lost power may set it back by the kernel's writeback delay. Damage to those last
  seconds of the log, at that same moment, passes for a tear. The node then has an old disk, which the protocol expects.
- A tear of this kind in RocksDB's manifest counted as damage too. Now the manifest is cut at its first flaw, if a read-only pass finds
  every file that the rest names, and the log from where it had been folded. That needs no note, and cannot lose a write.

**One slow disk makes the whole ring late.** With one of nine disks capped, 30 to 60% of all reads missed their 90 ms. In
run 1 that lasted for most of the cap, and the node kept its seats. In run 3 it lasted for 8 s, until the node began to
refuse its own clients. The likely cause: peers rank a node by its fastest round trips, which its probes keep low, and
any packet from it clears its lateness. So it stays among the first asked, and each read waits for a hedge.

**A second site, lost 2 s after the first had restarted, stopped all commits** until it was back. The promises allow that:
fewer than three replicas had run without a restart.

**A short outage of a site is not free.** Seats are refilled after a few seconds wherever that crowds no site, and only the
rest wait for `--site-grace-secs`. An outage of 8 s made the other nodes copy about 140 MiB, of 100 MiB of data,
and balancing then moved more.
