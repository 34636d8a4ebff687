# Watches

Tallgrass has to purge its caches and update its search index when an article changes, and could only poll. Many programs
that run on etcd need watches too. But torc has no log of all commits, and no replica is sure to have every write of its
own segment. [The protocol's page](../../docs/design/watches-and-leases.md#watches) describes what we built.

## Where the changes come from

| option | why not, or why |
|---|---|
| Replicas push each write to subscribers | A subscription is state that has to survive splits, handoffs and restarts, and a pushed write does not say what is still missing below it. |
| Read one replica up to its resolved timestamp | That timestamp moves once a second, or every ten in a quiet segment, and a thin voter's is zero. The aim was 300 ms. |
| Read a majority at a timestamp, and wait for undecided writers | It is right, but each round lasts as long as its slowest writer, so rounds would have to overlap. It also parks reads at the busiest replicas. |
| **Read a majority, and end below the first undecided writer** | A round takes one round trip, nothing is parked, and a watcher's whole state is one timestamp. |

A watch from now could begin at the revision of a strict snapshot. But that may fence the whole range, and a watcher must
never hold up writers. Two rounds of its own, which only wait and mark, are enough.

## Sharing

At peak, recent changes gets about a megabyte of events a second. With a feed for each node, 400 nodes would take 400 MB/s
from the five busiest replicas of the ring. With one replica at each site serving all that site's nodes, each would still
send over 100 MB/s. So the feeds of a site form a tree, in which nobody has more than three children. There is no list of
nodes from which to compute a tree, so a full parent simply passes a newcomer on to one of its children.

Pulling also settles what to do about slow watchers. There is no queue that could overflow, and one that falls too far behind
gets the same "compacted" error that its client must handle anyway.

## Measured

**On real nodes.** 36 nodes of the release build ran on 12 virtual machines of 8 cores, at three sites with round trips of
20, 40 and 60 ms, with TLS and 0.5% wrong suspicion and without churn. The clients ran on the same machines. The load had peak's 5,000 edits
and 2,000 newest pages a second, but only 5,000 of its other reads, since that was all that this ring could take. The machines' network is a tunnel that used more than
one core of each. Every row is a single run of 20 or 25 seconds, in this order, and no answer or checked event was wrong.

```sh
torc bench --rate 12000 --mix read=4600,page=400,recent=2000,edit=5000 --watch-recent 1000
```

| edits a second | watchers | their delay: p50 / p99, ms | seen within their limit | the other operations on time |
|--:|---|---|--:|--:|
| 5,000 | 3 of recent changes | 113 / 256 | 99.71% | 98.95% |
| | and 1 of everything | 733 / 1,647 | 100% | |
| 5,000 | 1,000 of recent changes | 109 / 222 | 99.96% | 99.03% |
| 5,000 | none | | | 98.76% |
| 3,000 | 1,000 of recent changes | 86 / 180 | 100% | 99.66% |
| 3,000 | none | | | 99.80% |

So the aims for the delay were met: 99% within 300 ms for recent changes, and within 2 s for everything. The aim that a thousand
watchers leave the site at 99.9% **was not shown**, because this ring did not reach 99.9% without them either. At peak's rate of edits
the runs with and without watchers differ by less than their noise. At the lower rate the newest page went from 99.75% to 98.93%
on time. With only 36 nodes, each replica of the listing's end also had about 28 watchers of its own to serve.

[A later trial](three-sites.md#watchers) had a ring that did reach it, and missed it with the watchers.

**In the simulator.** `torc-sim days ordinary --nodes 400 --seconds 20 --warm-up 8` plays the whole of peak, with one node
crashing. Work takes no time there, so it shows what the protocol costs in round trips, and not what it costs in CPU. The site had
99.966% on time without watchers, and 99.958% with 1,000 watchers of recent changes and one of everything. That watcher saw every
commit within 2 s. The others saw only 77% within 300 ms, because of the loop that is described below. Since its fix the day has been
played to its end only on 150 nodes, with their share of peak. There the 1,000 watchers saw 99.96% within 300 ms (p99 170 ms), the
watcher of everything had a p99 of 1.4 s, and the site had 99.949% on time. The runs on real nodes are from before that fix too.

**Other costs**, on five nodes on one machine, in single runs. Ten thousand watches of quiet keys added 0.15 of a core to the
whole ring, and a put reached its watcher 5 ms after its acknowledgment, and 12 ms at most in twenty tries. A `DeleteRange` of
100,000 keys arrived as one response with all its previous values after 2.4 s, and 200,000 events of history took 1.4 s.

## What went wrong

- **A wide watch stood still for seconds while seats were moving.** A lock that a learner has inherited does not know its
  proposed timestamp, and counted as able to commit at any time at all. Among 170 segments there was nearly always such a lock, each
  younger than the last. No transaction commits below its own id, so that is now the bound. With a machine losing power in
  the simulator, this and the next change took the watcher of everything from 91% within 2 s to 100%.
- **One full page used to end the whole sweep there.** The busiest segment then set the pace for all the others, whose answers
  were thrown away. Now only that segment is asked for the rest.
- **The tree could become a loop.** When a move made another node the root, the old root attached itself there, although the new
  one was still its own descendant. Nobody at that site then read the replicas until a timeout of 4.5 s. Neither the seeds, which judge
  answers and not delays, nor the real nodes showed it. The simulated day on 400 nodes did, with only 77% of the edits seen within
  300 ms. A node now leaves its parent as soon as it finds that it is the root. Two nodes that disagree about who is alive can still
  make a loop, which the timeout ends.
- **We first left the planted bugs to random seeds.** They found all six, but the search took over six minutes on a busy machine. A missing mark
  rarely shows, because every packet carries its sender's clock anyway. Each bug now has a story of a few lines.

## Still open

Every sweep has to mark every segment of its range, even those that nobody has written to for years. A listing that lies in
a thousand segments is therefore as slow to watch as the whole ring. A client can avoid that by watching only from the listing's
newest key on.
