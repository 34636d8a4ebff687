# Balancing

## The problem

Keys are not hashed, so bytes and traffic pile up, and seldom in the same place: Tallgrass has most of its bytes in
articles and most of its work in small listings. A node has one thread, so the busiest sets the ring's capacity.

Two balancers came before this one, and both kept each node's seats in one stretch: borders shifted, and light nodes left
and rejoined where the load was. That is what made them dear. Load can only flow along a chain of neighbours, each link is a
copy, and the rule for sites closes links. Nor can one stretch have its share of the bytes and of the work at once.
Ten nodes joining 25 cost 10 to 12 GB of copying for 5 GB held, and an import into 1,000 did not settle.

## The choice

**Any seat may go to any node**, as virtual servers do in Chord. A node keeps one seat as its position on the ring, and
announces the others to the owners of theirs, as stand-ins already did. Recruiting, shifting and returning are gone.
[Scale](../../docs/design/load.md) has the rules. Some of their reasons:

- **Bytes and work are weighed apart**, and ranked: far too many bytes, then work, then bytes. A move for one never brings
  about a higher one, which is why moves end.
- **The taker has the last word.** An invitation names the most that it may have with the seat, since many givers pick the
  same light node from the same stale card.
- **Work must be steady, and pay for its moves.** A rate leaves out the busiest third of the last nine seconds, and extra work
  is saved up against the price of a copy. Without both, the benchmark's audit set off 5 GB of copying on an overloaded ring.
- **Spots.** If a quarter of a new sample of keys falls in one gap of an older one, that is a tail or a popular key. Other
  listings are cut away from it, it may grow to a whole share before its past is cut off, and a tail never moves.
- **Crumbs are gathered** onto their neighbour's members and joined, but only by a node that holds little else.
- Work counts 1 for a key read, 1 + rows/10 for a page, 5 for a key written and 10 more if it is stamped. These are estimates
  from counting messages, not fitted to a profile.

**The price** is more partners and more groups. An idle node tells 20 to 30 partners where it stands, not 8, so it now probes
only four of them a beat unless one falls silent. And in the model, five replicas on fast links
[lose a majority two to three times as often](repair-layout.md#since-seats-stay).

## In the simulator

`torc-sim balance`, at three sites, one seed a cell, taken as the design was being finished. **Peak** is the highest node over the
mean. **Copied** is a multiple of all that the ring holds: 0.8 spreads five nodes' data over 25 once it is all there.

| 25 nodes | stretches | any seat |
|---|---|---|
| sorted import: peak bytes as it ends, and 10 s later; copied | 2.2, 2.1; 1.9 | 1.9, 1.2; 1.0 |
| skewed keys: the same | 1.6, 1.5; 0.9 | 1.2, 1.2; 0.6 |
| a range at 20 times: peak work after 20 s; peak bytes; copied for it in 90 s | 1.7; 2.6; 1.3 | 1.2; 1.3; 0.14 |
| its moves in the last 30 s of those | 118 | 1 |

- Tallgrass's mix on 100 nodes: peak bytes are 1.35 as the load ends, for 0.38 copied. Traffic costs 0.13 more, nearly all within
  20 s. The tail's five nodes then hold nothing else, and no other has more than 576 work against their 3,900 to 4,500.
- Ten nodes joining 25 under that traffic, while the tail's nodes shed too, cost 0.8 where about 0.5 must move.
- A range at 20 times on 100 nodes is at 2.2 after 20 s and 1.4 after 60 s, for 0.02 copied. 0.2% of the calls were late, most of
  them in the first 20 s: a read that is turned away across distant sites misses 90 ms.
- A sorted import of 200,000 keys into 1,000 nodes ends at a peak of 5.3, and is at 1.26 ten seconds later, for 1.65 copied. The
  next ten seconds moved 4 seats of 13,000.

`torc-sim lookups`, with very skewed keys. With a warm cache none of 2,000 reads needed a lookup.

| nodes | hops: mean, worst | allowed | idle packets a second from a node |
|--:|---|---|--:|
| 10 | 1.0, 1 | 3.2, 5 | 31 |
| 100 | 2.0, 4 | 4.8, 8 | 60 |
| 1,000 | 3.5, 7 | 6.5, 11 | 55 |
| 10,000 | **8.4, 23** | 8.1, 15 | 60 |

10,000 misses both limits, and 0.4% of its warm reads needed a lookup. In a second run, with segments at rest and 44 packets a second,
the mean was 8.5 and still 8.4 half a minute later, while about 30 views a second went on changing. [It has been mended since](lookups.md). In such a run on 1,000, the
worst lookup took 21 hops at first and 8 half a minute later.

## On real processes

Single runs of development builds, on 14 cores that were shared with much other work: the load average was 40 to 140. **No share
on time means anything here**; they ranged from 0 to 100%, and were often low while nothing moved. None showed a wrong answer.

| trial | result |
|---|---|
| 200,000 articles into 25 nodes | peak bytes 1.2 as the load ends, with 1.5 GB copied for 5.2 held; 0.13 GB more in 90 s of traffic, before a stamp counted as work |
| ten nodes join those, overloaded throughout | 6.0 GB copied, of which about 1 GB is the tail's nodes shedding; each newcomer ends with 173 to 191 MB |
| a million sorted keys into 100 nodes | peak bytes 1.24 within 15 s of the end, then no move; 1.3 to 2.0 copied, over eight runs |
| a range at 20 times, on 100 nodes | peak work 2.5 after 20 s and 1.4 after 60 s; 24 MB copied of 763 |
| one key with a tenth of the reads | peak work 2.9, and 2.0 after 60 s; 36 MB copied |
| a tail at 20 times, for 4 minutes | 70 MB copied in the first 30 s; then 36 MB while 60 were appended, replicas included |
| hops with cold caches: mean, worst | 1.2, 2 on 10 nodes; 2.9, 5 on 100, before lookups could pass through partners |
| an idle node with 8 MB of data, one of 100 | 91 packets a second, 1.2% of a core, 90 MB (PSS) |
| 25 million keys a node: 18.9 GB, 3.1 on disk | **1.02 to 1.08 GB of memory at most**, importing and scanning, with a block cache of 192 MiB that has since shrunk to 48 |
| its restart after `kill -9` | serves after 4 s, and **votes in all 47 segments after 16.5 s** |
| a scan of them all at one revision | memory stayed flat, but it outlasted the five minutes of history |
| its repair by a single heir | at first it never ended (see below); now 517 s, for 23.8 GB copied: 80 MB/s of the 105 allowed at first, and half that when the cores were most crowded |
| deleting 3 million of those keys, 2,000 a call | 176 s, and **1.4 GB of memory at most** with the smaller cache; a read across all the fresh tombstones then got no answer in 10 s |

[Memory and restarts](full-size.md), and [the read across tombstones](tombstones.md), have been mended since.

### With the machine to itself

`0f4efdb`, 32 cores, one run each.

- **A range at 20 times the average load, 100 nodes** (`scripts/scale range 100`): 100.000% on time. The busiest node did 7.6 times the mean
  work after 10 s, 2.8 after 20 and 1.6 after 30, for 21 MB moved. The minute before, straight after the import, had 99.62%.
- **1,000 nodes, 8,000 reads and 200 edits a second**, for 40 s after 100 s of warm-up and without churn: 100.000% on time, at 2.3 ms of CPU
  an operation. The fullest node had 1.25 times the mean bytes about 40 s after the load, which had copied 10.5 GB for 5.2 GB. While that
  went on, lookups took up to 23 hops.
- **`torc drill --nodes 1000 --seed 301`** passed its three minutes: 30 faults, most of them replacements, and 114,197 calls.

### A lost node, on separate machines

Five nodes with 3.06 GB each, on virtual machines of 3 cores at three sites, 20, 40 and 60 ms apart, under 1,500 operations a second. One is
killed and an empty one starts, so a single heir fetches everything. The time runs from the kill, and so includes 6 s of making sure.

| allowed | whole again after | of the bandwidth | on time meanwhile |
|--:|--:|--:|--:|
| 50 MiB/s | 79 s | **74%** | 99.75% |
| 100 MiB/s, the default | between 56 and 66 s | 44 to 52%; 68% until the last segment | 99.59% |

So the aim of 70% is met at 50 MiB/s and not at the default, and neither run kept 99.9% on time. Nearly all the misses were reads at the far
site, which with one replica left has 60 ms to its majority. The last segment had small rows and crawled at 14 MB/s: one copy gets at most
3,072 rows in a round trip. Two earlier tries found two defects. A heir that had begun a copy for balance stayed at that half speed when it became a
repair. And a copy asked for a quarter of what the way can hold even when it was alone; at 50 MiB/s that had 62% of the data in place after 80 s.
In one of those tries all nodes had just been restarted, perhaps before the first repair was over, and most edits failed throughout. Nothing was kept that
could explain it, and a restart followed by a kill did not do it again on 18 nodes.

```
scripts/fleet/machine ring start $IP 1 --site $SITE --insecure --copy-mib-per-second 50 --join $FIRST_IP:7001    # five machines
torc bench --endpoints $ENDPOINTS --articles 600000 --rate 1500 --duration 90
scripts/fleet/machine ring stop      # on one, once the traffic runs; start a sixth, and watch `torc status` until all is well
```

### At the stated sizes

32 cores, one run each. The import ran on `85901ab`, and the others after [segments learned to rest](thousand-nodes.md).

| trial | result |
|---|---|
| `torc up --nodes 1000` | serves after 7 to 13 s, and after 12 s when started again with the import's data |
| 10 million sorted keys into 1,000 nodes | 184 s. Peak bytes were 8 to 10 during its second half and **1.24 within 15 s of its end**; then nothing moved. 12.9 GB copied for 7.7 held |
| hops on those 1,000, with cold caches | 3.17 on average and 9 at worst, of 6.5 and 11 allowed. With a warm cache, no lookup in 10,000 reads |
| hops on 10 and on 100, on a shared machine | 1.0 and 1; 1.9 and 4 |
| an idle node of those 1,000 | 95 packets a second, **1.29% of a core, and about 90 MB**. After a restart, about 23 MB |
| packets a second from an idle node with data, now that segments rest | 12 on 10 nodes, 18 on 100, and 18 on 1,000 |
| an idle node of 1,000 without data | 11.6 MB (PSS), or 4.6 without huge pages |
| one key with a tenth of the reads, 100 nodes | **100.000% on time**. Peak work 3.0, and 2.3 from 30 s on; peak CPU 2.3, then 1.35; 29 MB moved |
| a tail at 20 times for 10 minutes, 100 nodes | **100.000% on time**. 50 MB moved in the first 30 s; then 292 MB while 272 were appended, replicas included. Peak bytes stayed below 1.3 but for 20 s at 1.65 |

The last two shared the machine with each other for two minutes. The tail's nodes did 10.3 times the mean work, a mean that includes them. In a later run of 100 s on `02c8318`,
each of them had shed all its other seats, while the mean node had 7.
On twelve cores with a load average of 50 to 115, the same two trials were only 58% and 31% on time, with much the same moves.

## Wrong guesses

- **More copies at once are faster.** Sixteen sharing one uplink each took so long that their segments were split, or their offers
  ran out, first. Only three seconds' worth may be under way, and a segment that is on offer is not split.
- **A tail can move like anything else.** A copy never catches up, and one that was offered before it was recognised blocked
  its node for good. A gift is dropped when its seat outgrows it.
- **Pointers do not mind moves.** A long pointer rests on hundreds of short ones, and three nodes a second changing places made
  lookups on 1,000 nodes take 9.4 hops, and 23 at worst. A node now gives its home seat away last, and partners serve as pointers too.
- **A refusal is about the node.** An heir that was offered 47 segments refused those beyond 32, each refusal suspended all its
  offers, and the long copies lapsed and began again for ever. A refusal now names its segment, and an heir takes on only 16
  seconds' worth at once, so that the first groups are whole early.
- **Measured work is demand.** Readers avoid an overloaded node, so the others look busy. They now sit that out.
- **Traffic beside a spot is other traffic.** Late requests made the tail's own trail look busy, and a listing was cut every few
  seconds. A border must divide the last eight samples alike, or part keys that have far less in common.

## What is still wrong

- A copy that fails starts again from its first key.
- Readers prefer near replicas, so a seat's work depends on the site that holds it, which the giver cannot know.
- A sudden hot range is split more finely than it needs, and partly joined again. Each time, every coordinator is turned away once.
- A scan that stays in one large segment for long looks like a tail, and can earn its nodes a move.
- Old versions are not counted as bytes.
