# What 400 nodes changed

The figures of record are in [the results](four-hundred-nodes.md). This is how they came about. Each line is one run on
virtual machines whose speed varies, most of them under a minute long, and often more than one thing changed between two.

## The problem

On 25 nodes a packet carries many messages. On 400, a node sends each peer about seven a second, so nothing shares a
packet: peak is 1.2 million packets a second. And one group, the tail of recent changes, hears from every edit.

| ring | what was new | offered | on time |
|---|---|--:|--:|
| 60 nodes, 6 machines | nothing; only edits and newest pages, at their peak rates | 7,000 | 2.5% |
| 400 nodes, 60 machines | a reader's wait costs little and ends at its page; distances by ping | 60,000 | 79 to 90%, by site |
| 400 nodes, 132 machines | shared pages, early cuts, `Applied` rides on other packets | 85,000 | 94.7% |
| the same | funnels, and Cubic | 85,000 | 98.4%; 99.0% once warm |
| the same | managers learn from each other | 85,000 | 97.2% |
| the same, loaded afresh | without that; `1f535fd` | 85,000 | 99.4%, until a replica of the tail died |
| 400 nodes, 130 machines | a shorter newest page, and the day's work on commits and CPU; `62c5c93` | 85,000 | 99.80% over 15 minutes |

## What was chosen

**Shared pages** (`client/sharing.rs`). The newest page cost the tail's replicas three rounds for each of 2,000 readers a
second, and by the profile some 40% of their time. Now a replica at each site reads it once for all who came within 8 ms:
about 100 times a second. Sharing only the timestamp would have left each reader a round of its own, and the scan.

**Funnels** (`ring/funnels.rs`). A replica of the tail still took in 22,000 packets a second and sent 18,000. Its machine's
network queued, which made the other nodes on that machine late too. With eight neighbours bundling for it, those fell to
4,500 and 5,000, its CPU from 0.82 to 0.64 of a core, and the median of the newest page from 383 to 191 ms. The price is a
hop inside the site each way. A second thread for its sockets would have done nothing for the network.

**Early cuts.** A page of a busy category is stamped by the tail, which takes four rounds: 184 ms from the far site, of the
200 allowed. The first round only names the stamper, so it now ends at the first reply that does, as a rule a local one.

**Distance by ping.** A peer that had never been measured counted as the nearest, and its first round trip included a TLS
handshake, after which it might never be asked again. Now such a peer comes last and is pinged, and a round trip that had to
wait for a connection is not counted. This was found by reading, and its effect was not measured apart.
The pings have since [given way to a distance for each site](thousand-nodes.md#slowness-that-fed-itself).

## A shorter newest page

At peak its median was 183 ms of the 200 allowed. Three changes were measured together, on 15 to 18 nodes with the peak's 5,000 edits and 2,000
newest pages a second. The median at sites a, b and c went from 143, 150 and 170 ms to 95, 99 and 135, though the first ring was also the more loaded.

- **A page waited for writers that were not going to be on it.** A replica worked out whom to wait for from the rows that it had, and then
  waited for them all. But the near writers commit first and have the newest keys, and they push the far ones off the page's end. So it now looks
  again after every half page of commits. This helps less on a slower listing, whose page reaches further back.
- **The write-back stays at home.** The highest frontier is mostly the farthest member's, which was asked last. It needs no telling, so a site
  with two replicas marks those, and saves a round between sites.
- **The past is asked once.** A listing that is appended to all day lies in dozens of segments. A sharer's first round goes only to the last. This
  came later, and its effect was not measured apart.

Other ways were only thought through. Stamps that lie in the future would make the ring's clock run away. Marking and reading in one round lets an
unstamped writer slip between two replicas' checks.

## A segment without a majority

When a site was cut off and the tail lost its majority, reads failed everywhere, and edits went on failing after the heal. Fifteen nodes showed
the first half: 2 to 75% of the reads at the other sites were on time, and the ring needed 10 s after the heal to serve edits properly. It did
not stay down as the large ring had, so that half is explained by reasoning only.

1. Edits and newest pages waited their 10 s for the tail. At peak that is 70,000 requests, each asking again every second.
2. One strained node let every node limit its requests in progress. With a site gone all rounds were 40 ms longer, which passed for queueing,
   so the limit fell to its lowest, and the waiting edits filled it. That is why reads were refused.
3. At the heal they all reached the tail at once, past the door at which overload is refused, and made each other late again.

Now a round's distance does not count as queueing, and requests older than a second do not count against the limit. A node that has 16 of those
refuses more for a segment that lacks its majority (`runtime/backlog.rs`). At first it said "too many requests". A node that was cut off then
looked healthy, and drew nine tenths of its clients' traffic; it says "unavailable" now. After the heal, peers that had been slow for a moment
were taken to be far for 30 s, so one that was once much nearer is measured again after 2 s.

## Replacing a replica of the tail

Under 5,000 edits a second a killed replica was replaced after 42 s. The tail's 400,000 small rows took that long to copy, and meanwhile its dockets
piled up for the merge. Now its past is cut off first, and a merge asks its three sources at once. On an overloaded ring of 54 the successor was then
seated after 22 s. The pages of busy categories are the ones that suffer meanwhile: 4 to 13% of all pages were late.

## A listing cut to pieces

The large ring did stay down again, after a cut that overlapped with 600 nodes joining. Reads came back this time, to 90% after 30 s, and edits did not. The
listing had been split into 115 segments, with 16,000 prepares a second held back by fences: see [the results](four-hundred-nodes.md#the-harder-days). Some 70 of
them were from the last half minute, most a tenth of a second wide or less, and those from ten seconds before the end were still being written.

1. Edits that are seconds late land all over the listing's last stretch. The balancer then saw a busy range and no tail, and split it for its work.
2. Each piece stamped its own writers. A snapshot spans them all, wherever its page ends, so every reader had to fence.
3. Fences, and each split, made edits late. That closes the loop.

The simulator shows the first two steps as soon as the keys are late. With 24 nodes, 400 edits a second, and keys up to 5 s old for 15 s:

| | pieces after those 15 s | edits within 350 ms, at worst over 3 s | newest pages within 300 ms |
|---|--:|--:|--:|
| before | 20 | 69% | 1% |
| after | 1 | 100% | 100% |

It has no CPU to run out of, and there the old code recovered 7 s after the keys were fresh again. So the third step is inferred from the large ring's segments and
counters. A site cut off did not start the loop, in the simulator or on 15 real processes with 15% of the other packets lost.

| option | |
|---|---|
| Remember a spot for a minute | Fails if writers stay late, and at a steward that was seated meanwhile. |
| Never split a segment that stamps | It may hold many listings, and at first it holds everything. |
| Establish a snapshot only as far as the page reaches | Wrong: later pages are read at the same revision. |
| **Ask what the readers ask for** | Chosen. |

A replica keeps a running vote on the range in which readers meet writers that no other segment stamps (`segment/listing.rs`). Work in the winning range is a spot, however
it is spread, so it is neither split for work nor moved. The same rule is the way out: the last piece stops splitting, and the others fall quiet as the late edits end.
`testing/sim/tests/late_appends.rs` has both; without the rule 74% and 66% of its calls are on time, and with it over 99%. With a site cut off, the ring more than doubled
meanwhile and keys late for good, 97% of the edits were on time in the second 3 s after the heal, and 99 to 100% from then on.

**This was not run again on 400 nodes.** What is left:

- The past is still cut off for its size. If keys are late enough to land there, readers fence for that long: with 10 s, 82% of the pages were on time for a few seconds.
- A steward that no reader asks does not know of the listing.
- Quiet pieces join no sooner than other crumbs, and every reader asks each of them until then.
- A reader whose fences keep failing asks for longer ones, up to 3 s, and all writers pay.

## What lost

**Managers that learn from each other**, `8dc8b20`. The newest page waits for the writers at the far site, whose decision comes
a round trip after the managers have it between them. Telling each other saves that. On rings of 36 and 108 nodes the page's
median was 79 to 115 ms with it. At peak on 400 the tail's replicas needed 0.55 to 0.80 of a core, against 0.43 to 0.63, began to
refuse requests, and fewer were on time. So it was taken out. The comparison is not clean: the listing's past had meanwhile been
cut into a dozen segments, and half-way through a replica of the tail was killed. It deserves another trial.

## Wrong guesses

- *Pages are late because TCP paces them.* With no writers at all, 2.7% of the far site's pages took five rounds or more.
  The kernel's BBR was blamed, and nodes now ask for Cubic. The cause was the balancer, which had cut the most read history
  into 15 segments of a few rows. A short page now asks for enough segments in its second round, and no border is drawn through a much read one. Cubic stayed, since every later
  run has it, but no run shows that it helps.
- *Sixty machines of six cores are plenty.* They were 40 to 50% idle, but at 19,000 packets a second each, a round trip
  between two of them took the kernel 9 to 23 ms, against 2 between idle ones. The same nodes on 132 smaller machines were far faster.
- *A large ring can take a large import at once.* All keys begin on five nodes. With 800 batches in flight three of them
  gathered 310 to 400 segments each, were suspected by everybody, and the load gave up at 62%. After half a minute with 9 to 27
  batches in flight the ring has spread, and takes 3.4 million articles in 45 s.
- *Starting the machines takes two minutes.* It took five, of the 28 that could be paid for, and so the twenty minutes became fifteen.
- *Copying the data is what a repair has to outrun.* At the tail it is the dockets. A merge fetched 256 in a round trip while
  the tail opened 5,000 a second, so between sites it never ended. It spoilt the 20-minute run, and was mended after that had
  begun (`b0629d5`). The simulator shows it once the chunks are made to scale (`testing/sim/tests/repair.rs`).
