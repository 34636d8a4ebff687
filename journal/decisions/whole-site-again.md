# Tallgrass at its full size, a second time

## The questions

1. With 1.5 TB on 400 donors' machines, what share of peak is on time under churn, and while the central site is lost? Does the audit end, and is it clean?
2. Where does the time go, in the load and in the day, beside the least that these machines could need?
3. Does the tail bear 5,000 edits a second from dozens of gateways, whose messages share no packets?

[Forty-five nodes](forty-five-donors.md) had 99.9% at their share except during a repair, and showed the tail near its limit. They cannot show a ring in which every node talks to hundreds of peers, or a repair that is spread over 400. A machine's disk holds one full node, so this takes 400.

## The answer

**77% were on time in the first four minutes, where the first run had 49% and an ideal read 99.2%. Only 1% of the edits were.** The tail committed 2,000 of its 5,000 edits a second. After three minutes it fell into a state in which no newest page was answered at all, and stayed in it to the end.
None of 51 million operations had a wrong answer. Three of the 72 shares were audited to the end, and were clean. The other audits were stopped, since each had some 28,000 refused edits to settle first and the machines' time was running out. `torc verify` was not run.

This is one run of `fb119fa3`, built with thin link-time optimisation and played by `scripts/fleet/play.py`. [The manual](../../docs/performance.md#on-400-nodes) has the method and the plot. A node was killed every 90 s. The traffic began a minute after all nodes had been restarted with empty caches, and five empty nodes were being filled.

| seconds | | on time | read | page | newest page | edit | floor |
|---|---|--:|--:|--:|--:|--:|--:|
| 0–245 | **peak, with donors' limits** | **77.2%** | 83.5% | 88.6% | 4.8% | 1.2% | 99.2% |
| 250–435 | each node may use its second core | 79.0% | 86.5% | 80.6% | 0% | 0% | 99.0% |
| 440–525 | the others, while site a is cut off | 70.1% | 76.4% | 76.2% | 0% | 0% | 93.7% |
| 525–600 | it returns | 70.3% | 76.5% | 78.0% | 0% | 0% | 95.8% |

The second row says nothing about cores, because the tail had collapsed before it. The worst ten seconds at the other sites had 56% during the cut.

## Where the time went

The limit of the load is [that of donors' links](bulk-load.md#the-roofline), although this load had no caps. The core that a median node used in it would have needed 13 minutes alone. The limit of a read is the ideal read of the same run, which asks five machines by datagram and takes the third reply. That of an edit is three round trips to a majority, from the nearest and the farthest site. The shares of time are the kernel's, for the median node.

| phase | took | limit | half done, 90%, the last | until 90%: computing, sending, on disk, waiting | why the last were last |
|---|---|---|---|---|---|
| founding | 32 s | | the starts were spread over 28 s on purpose | not measured | |
| presplit | about 200 s | 22,000 moves, one for each seat | not measured; the loaders stop waiting at 180 s | not measured apart | It made 135,918 moves, since seats are handed on from node to node. |
| load, with the presplit | **2,150 s** | 930 s | 1,717 s, 2,028 s, 2,150 s | 0.39 of a core; 50 Mbit/s; 5%; otherwise waiting for other members | Slow machines had more work: the six that fell furthest behind held 72 to 83 seats where the mean is 55. A file waits for all its members. |
| a read | | 32 ms | typical 55 ms; slowest 1% 223 ms | the node's thread ran for 26%, waited for its core for 30% and was idle for 44%; a quarter of the link; 6% | Slower machines, and members that called themselves overloaded. |
| a page | | 32 ms | 67 ms; 3,327 ms | the same | They probably waited for edits that were stuck at the tail, since both grew slow together. |
| the newest page | | 32 ms | 831 ms; 6,399 ms, of those that were answered | at the tail the thread ran for 46%, waited for its core for 45% and was idle for 9%; half of the link | More work, on five nodes. |
| an edit | | 60 to 120 ms | 1,279 ms; 9,215 ms, of those that were answered | the same | The same. Four fifths were refused. |
| the audit | 122 to 145 s, for three shares | | | | Over five sixths of that went to settling refused edits. |

Seven slow shares were moved to other machines after five minutes of loading. After 25, we stopped five of those six nodes, and loaded fourteen shares again from elsewhere. Without that, the load would have taken about seven minutes longer, by its rate. The table's times are those of the 389 shares that ended at their own machines; the others had ended before the last of those. All but 12 of the five nodes' 380 seats were whole again within three and a half minutes, without caps or clients.

**Most machines were neither busy nor short of disk or link.** The median node's disk did 280 operations a second, and none wrote over 258 times, where [one of 45](forty-five-donors.md) had written 944 times before [the syncs had a budget](disk-operations.md). An operation cost about 2 ms at the nodes and 0.5 ms at the gateways.

## What stands in the way

1. **The tail's replicas are full at 2,000 edits a second.** On 45 nodes with six gateways, the same share of a core bore 5,000. Here each got 5,000 to 5,700 packets a second, had 800 to 1,500 intents, and still held 54 to 68 other seats. A profile of one has serving requests at 28%, the peers' sockets at 17% with decoding, and its ticks at 7%. Reading pages was only 4%. No function has over 6%. Five nodes cannot take every edit with the margin that such machines need, so the cost of an edit at the tail has to fall by a factor, or the work has to be spread.
2. **Overload at the tail ends in a state that does not pass.** These are the ring's events a second:

   | seconds | commits | of those stamped | stamps refused or missed | deferred prepares | dropped fences | aborts |
   |---|--:|--:|--:|--:|--:|--:|
   | 0–30 | 1,900 | 1,840 | 54 | 0 | 0 | 0 |
   | 120–150 | 2,220 | 1,870 | 356 | 357 | 0 | 25 |
   | 150–180 | 1,650 | 1,110 | 430 | 2,180 | 31 | 1,570 |
   | 180–210 | 1,170 | 452 | 194 | 25,900 | 160 | 3,450 |
   | 300–330 | 1,160 | 0 | 0 | 24,700 | 189 | 3,250 |

   In the end nobody asked for a stamp, although there was a sequencer. Writers without stamps force readers to fence, and the fences time out behind those writers. Why the stamps never came back was not found, and there are two guesses from the code:

   - **Intents of two former sequencers stay in the tail,** one for each residue that a stamp may have. Every stamped prepare is then refused twice, and its request goes on without a stamp (`client_request.rs`). That fits the three aborts for each commit, and `residue_taken` rising from 9 a second to 8,300. But 4,000 unstamped intents would clash about as often among themselves, and the orphans would have had to stay for minutes.
   - **The tail stops calling itself hot,** which takes 2.4 conflicts of readers in about two seconds. That fits less well, since pages were no longer shared, so that many readers came.

   Sixteen sequencers were appointed in the first 210 s.

   **The simulator has not shown it.** Eight overloaded days of `torc-sim days calm` ended, with 18 or 24 nodes, 1,000 to 2,500 edits a second, up to 16 gateways a site and up to eight times the noise, for 24 or 40 s. In each, at least 88% of the commits were stamped. With one newest page a second the tail did cool at times, and deferred 6,607 prepares, but it came back. [It was shown and mended later](../bugs/tail-that-stayed-down.md).
3. **The hosts were overcommitted.** They withheld 0.26 of a core from the median node and 0.7 from every tenth, and the tunnels and our sampling took another 0.66. Reads were 95.7% on time at the nine gateways whose hosts withheld under 0.15, 88.7% at 45 others, and 64.3% at the eighteen that lost over 0.6. The floor does not show this, since an echo needs next to no processor. So the reads' figure is partly that of these machines.
4. **Reads are refused and left without precautions** where members say that they are overloaded. Of the first row's 2.9 million missed reads, 1.2 million were `read/peer_overloaded`, 0.8 `read/round_trip` and 0.7 `refused/window_full`. Which windows were narrowed, at nodes that used 0.4 of a core, was not recorded. No metric shows it.
5. **Copies never stopped,** at 500 to 750 MB/s. Moves for balance ended two to four times a second, and repairs under one. The 56 seats of the first death were all still thin 75 s later, and the ring then stayed about two deaths behind. Copies now [yield for longer](forty-five-donors.md#reads-during-a-repair), which may be part of that.
6. **The benchmark doubles the load on a tail that refuses.** Each generator repeats up to 32 failed operations every 50 ms, to time their stalls. With 72 generators the gateways saw 11,300 writes a second, and not 5,000. Nearly all of those ended at the gateway.
7. **The presplit left a few stragglers in a dispute that never ended,** and `torc status` called for a person. [That has its own entry](../bugs/pedigrees-lost-in-quick-moves.md).

## Wrong guesses

- That appends through six gateways stand for edits at the tail. At best they had 99% there, at a rate that this ring could not reach by half.
- That the load would take 22 minutes, as it had on 45 machines. The slowest of 400 are slower, and the presplit takes three minutes.
- That a run needs no attention once it has a script. The script was never stuck, but it has no answer to a slow machine, and the caps and the cut were set by hand.
