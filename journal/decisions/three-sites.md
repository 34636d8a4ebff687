# Pages, hot keys and watchers on real machines at three sites

[Covers](covers.md), [the sequencer](sequencer.md), [direct votes](direct-votes.md) and [watches](watches.md) had mostly been measured in
the simulator, or on machines that were too busy to tell. This entry has their trials on real processes, what those led us to change, and
what is still missed. No run had a wrong answer.

## How they were run

The machines were virtual, with four cores and two nodes each, at three sites with round trips of 20 ms (a to b), 40 ms (a to c) and 60 ms (b to c).
There was no TLS and no churn, and 0.5% of probes called a live peer dead. Their network is a tunnel that took up to a core of each machine, and in
most runs the host took 15 to 40% of some machine's time. [The run on 400 nodes](four-hundred-nodes.md#running-it) has the commands to start such a ring.

- **The small ring** had 30 nodes, 200,000 articles and a client at each site. It was offered those nodes' share of peak, which is 6,400 operations a second.
- **The large ring** had 48 nodes, with a client on each machine. It was offered all of peak's 5,000 edits and 2,000 newest pages a second, which is
  eight times those nodes' share.

Each row is one run of 20 to 30 s, unless it says otherwise. From `1fc32b3` to `98b3f8b` a replica gathered the callers of a shared page for 8 ms, where it now takes up to 14 ms between sites.
All runs but those of `22531ea` fall in that time, so the newest page is now up to 6 ms slower than they say.

## A much-read article that is edited without a pause

`--hot-reads 0.25 --hot-edits 0.1` on the small ring. About twelve edits a second fight over the article, which is more than can commit.

| commit | | reads on time at sites a, b and c |
|---|---|--:|
| `22531ea` | 8,000 operations a second and `--hot-edits 0.2`, with three seats moving every second | 99.73, 99.86, 98.58% |
| `1fc32b3`, nearly | the same, 20 s after a restart of all nodes | 98.14, 97.76, 97.71% |
| `5460ad3` | after 25 s of that traffic | **99.97, 99.96, 99.95%** |
| `5460ad3` | 10 s after the traffic had changed to it, while seats moved | 99.92, 99.81, 99.85% |

A read that meets a stamped and undecided writer takes 60 ms even on a perfect network, and passes through six nodes' queues. So it has little time for
a replica that stalls. Two thirds of the misses in the last row came from two moments in which one replica was silent for about 100 ms.
Between the second row and the third, the load was lowered to the nodes' share, and nodes stopped standing still to wipe a replica.

## The bots' day

`torc bench --bots` is new. Bots overwrite the same entries as edits do, without a comparison, so their updates form no chain of versions. The keys of an
update follow from its number instead. One entry that is read thus tells a client of the whole update, even another client's, and a page that shows half of one is caught.

On the small ring there were 37 updates and 1,075 pages of their categories a second, and 740 keys of the past were purged a second.

| commit | | pages of those categories on time at sites a, b and c | their p99, ms |
|---|---|--:|--:|
| `22531ea` | 8,000 operations a second, with five seats moving every second | 100, 99.92, 99.81% | 115, 160, 167 |
| `5460ad3` | after 20 s of that traffic | **100, 100, 100%** | 73, 94, 137 |

In the second run all other pages were on time too, as were 99.99% of all operations. The audit of that data was clean.

**All of peak's 500 updates a second are too many for 200,000 articles.** Fifteen nodes on one busy machine, at `0038e9a`, were offered them twice, beside 11,500 and 4,000 other operations.
They had 85% and 92% of the busy pages on time, and 55% and 60% of the updates. Most other misses were refusals. Both audits were clean. The fifth largest category has about 11,000 entries, so
two of its updates collide one time in four, and it gets 100 a second. Their retries then overload the ring. Between sites, where locks are held for a tenth of a second, that category cannot take
such a rate at all. A million articles would make collisions five times rarer, and have not been tried.

In the simulator, with 48 nodes and 20 seats moving every second, the far site still has only 99.8% of its pages on time. It has time for four
trips, and needs two. A page that crosses a border takes a third, and a view that has changed or a new member one or two more.

## The newest page at peak's rate of writes

Its p99 should be at most 150 ms at every site, **and is not**. With `--segment-kib 2048` the tail split every two seconds.

| ring | commit | 5,000 writes a second | splits | p50 at sites a, b and c, ms | p99, ms |
|---|---|---|---|--:|--:|
| small | `22531ea` | appends | none | 76, 80, 122 | 120, 164, 173 |
| small | `1fc32b3`, nearly | appends | none | 70, 69, 118 | 131, 140, 151 |
| small | `5100de5`, nearly | appends | none | 72, 73, 118 | 93, 93, 149 |
| large | `7b26283` | edits | none | 95, 101, 129 | 148, 160, 175 |
| large | `0038e9a`, nearly | appends | 16 | 101, 103, 120 | 165, 164, 177 |
| large | `7b26283` | edits | 14 | 108, 118, 151 | 158, 170, 220 |

Two more runs like the second had a p99 of 267 and 404 ms at the far site. In the worse one the host took a third of the time of two of the tail's machines, one of which
ran the sequencer too. At the nodes' share of peak, the p99 was 104 to 124 ms at the far site in four runs.

The simulator, in which work takes no time, has 43, 43 and 83 ms at the median. The difference is the time that a page spends at nine hops. A replica of the tail uses
60% of a core, and such a node lets its input gather for 5 ms before each turn, or for 10 ms if it has to wait for a core. Its profile is flat. Comparing keys takes 8%,
allocating 7% and copying 5%, and nothing else has more than 3%. To meet the aim with room to spare, the far site would have to do with one trip, and
we found no way to read a majority before the cut is known.

**A fresh ring that is given all those edits at once** had 66% and 89% on time in its first two seconds, and 99.99% in the third. It used to be overloaded for 45 s.
The next 45 s had between 97 and 100%, while 126 segments split and 149 seats moved.

## The sequencer fails

On the small ring at `5460ad3`, the sequencer was paused for 20 s, and a minute later its successor was killed. Requests that were sent to those machines are left out.

| commit | fault | on time over its minute | worst second |
|---|---|--:|--:|
| `22531ea` | pause | 99.49%, with the kill in it | 99.07% in the second of the pause |
| `22531ea` | kill | 99.19%, over 30 s | 96.2%, while one node shed load |
| `5460ad3` | pause | **99.968%** | **99.39%** |
| `5460ad3` | kill | **99.953%** | **99.08%** |

The last two meet the target, the kill narrowly. The newest page is late for about a quarter of a second, because no reader can take a cut until the far site has
recovered its transactions. On the large ring that page is two sevenths of the traffic, and the seconds of a kill and of a pause had 91% on time.

## Watchers

The large ring at `7b26283` was offered `--rate 12000 --mix read=4600,page=400,recent=2000,edit=5000`, each time freshly loaded.

| watchers | their delay: p50 / p99, ms | seen within their limit | the other operations on time |
|---|---|--:|--:|
| 1,000 of recent changes | 140 / 266 | 99.57% | 99.42% |
| and 1 of everything | 412 / 655 | 100% | |
| none | | | 99.95% |
| 1,000 of recent changes | 129 / 193 | 99.999% | 99.79% |

The aims for the delay are met. **The aim that the site stays at 99.9% is missed.** In the first run the sequencer was replaced twice without having failed, which made
most of the misses. In the last, two thirds were newest pages. The watchers cost 9 to 14% more CPU, and the busiest node went from 60% of a core to 64 and 72%, since each
node serves 21 watchers, be it a replica of the tail or not. On 400 nodes it would be two or three.

**Without a watcher or a lease, they cost nothing that we can measure.** Seven nodes on one quiet machine served 15,000 operations a second of the ordinary mix, in turn on `9e2e69b`, which has
neither, and on `b6674dd`, which has both. An operation took 182, 177, 210 and 185 µs on the first, and 169, 186, 177 and 183 µs on the second.

## A plain put

At a light load, the median put took 26, 27 and 47 ms at the three sites, and the median read 23, 24 and 44 ms. `scripts/fleet/orphan-put` killed a coordinator 10 ms after it had been
sent a put, three times at each site. All nine puts committed, and could be read within a second. With a comparison, which makes the votes relayed, all three aborted.

## A listing of 1,100 segments

`scripts/scale pages 15 1000 7` ran on a machine of eight cores that did nothing else.

| page of 50 rows | p50, as a multiple of that in a listing of one segment | CPU with one reader, one segment against all |
|---|---|---|
| newest | 0.96 to 1.24 in seven of eight rounds, and 1.92 in one | 697 and 742 µs, 715 and 839 µs, 3,713 and 4,584 µs |
| first | 1.00 to 1.10 in eight rounds | 520 and 891 µs, 586 and 1,288 µs, 2,559 and 2,650 µs |

**The first page takes up to twice the CPU**, where the aim is 1.5 times. It asks the root's segment besides its own, and so wakes six replicas in place of three. With a majority of a segment
in the middle killed, both pages were served in all four runs.

These nodes have 370 seats each, and a node whose segment becomes hot gives its other seats away. With eight readers that cost more than the pages did, so that one page seemed to take anything from
nothing to 6 ms of CPU, and the long listing up to four times as long as the short one. The trial now gives each kind of page one second in turn. The third figures above still show it. In two runs one of the twelve surviving nodes refused
its share of the pages. The one whose log was kept had been slow for minutes, and had declared itself sick.

## What was changed

- **A replica sends the values of young versions unasked.** The replica that is asked for the values lacks a write if it has refused that writer the lock. A second round then cost the far site 40 ms, for
  2% of the reads of the edited article and 4% of the bots' pages in the simulator. Such rounds fell from 727 to 7 in a run. The price is that all three replicas send an article that is edited all the time.
- **The sequencer keeps off the replicas of a busy range.** They are the first to notice that it is silent, so one of them always took over, and added a fifth of a core or more to the ring's busiest node.
  At first we only let another node relieve it. But each change delays the newest page, and what was very probably such a second change cost 4.5% of a second on the large ring. So such a replica now appoints a neighbour at once.
- **The locks on a cover's root are sorted.** Each of its 600 holders was found by a walk through all of them, which was 2% of a replica's time.

## What failed, and wrong guesses

- We took the second round for the main cause of late reads of the edited article. Removing it changed nothing that could be seen among the stalls of the machines.
- We expected the walk through the root's locks to explain the tail's load. The profile showed that it was a small part.
- **Gathering for 8 ms** in place of 14 gained about 4 ms at the median, and made the tail read a third more often. A sparse crowd then shared nothing at all, which a test noticed. It was undone.
- **A quarter of the time for gathering input** in every node took 3 to 5 ms off the median read. The runs were too noisy to show what it does to the tail of the latencies, and it costs CPU, so it was left alone.
- **Asking all other members in the place of a newcomer**, and not only one, gave the far site 99.85% of its pages in three simulated days, against 99.84%. It was not kept.
