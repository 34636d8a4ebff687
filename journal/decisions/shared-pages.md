# Shared pages

## Reaching them in random runs

No page was shared in 32 seeds. A crowd of clients that mostly append and read the newest page was not enough: three of five such seeds
still shared none, since a page takes seconds of steady traffic to become popular. So some seeds now treat every page as popular. That gave
only 281 shared pages in 400 seeds. The last obstacle was that a page had to fit in a chunk, which the seeds shrink to as little as 32 bytes.
With that bound fixed, and a longer gathering in those seeds, 100 seeds share about 400 pages. A caller that joins a read late is found by
28 of 30 seeds with `--crowd`.

All figures below are from the simulator, one run each unless it says otherwise.

## Callers keep waiting, and neighbours read

**The problem.** At peak each site's replica of the tail sent 42 Mbit/s of pages. When a site was lost, callers gave up after 640 ms and each read
for itself, just when the replicas could least bear it.

**The options.**

- *Several fixed readers at each site, asked by the callers.* Each would begin a read every 14 ms, so three readers triple the replicas' work. Not built.
- *One of the callers reads.* It has just been heard and knows the views, but all callers may be gateways. Not built.
- *The replica goes on collecting, and deals each batch to the next of eight neighbours.* The number of reads stays the same, callers need no new
  state, and the replica notices a dead reader for all of them. Chosen.

`days lost-site-a --nodes 60 --links 1000 --seconds 6 --warm-up 8 --mix read=2000,page=200,recent=2000,edit=1000`, before compression:

| | before | after |
|---|--:|--:|
| Mbit/s that the tail's three busiest replicas send | 80, 72, 72 | 34, 30, 27 |
| replies with rows a second, at the busiest | 549 | 190 |
| operations missed, of 52,300 | 4,591 | 2,061 |
| p99 of the newest page, ms | 2,560 | 708 |

**What it broke.** Both had worked only by accident.

- A writer that had missed the sequencer did without stamps until it heard from it, which the sequencer's own reads had soon brought about. It now probes it.
- Nothing held edits back for a sequencer whose link was full, except perhaps the places that pages took in the tail's window. Compression came at the same time, and the two
  were not told apart. In a rush of the links, the share of answers that were late was as follows, for three seeds.

| stamped writes heed | late |
|---|--:|
| only their segments' windows | 17.1, 9.2, 7.7% |
| the sequencer's window too | 4.5, 2.9, 0.7% |
| its square | 5.2, 5.0, 1.7% |

The square was chosen, since one node's passing lag would otherwise hold back every edit of a small ring.

## The sequencer stays

Any narrowed window made it resign. Breaking news had six takeovers in 20 s. Now only stopping, slowness, weakness or a hot spot of its own do. Better placed
nodes draw lots, and the balancer counts each stamp as one read. Three rushes had 7, 4 and 8 takeovers before, and 3, 1 and 1 after.

## The waits of 2 to 4 s after a cut

The days that showed them moved six seats a second, so the cut often found a learner in the middle of its catch-up. With two more members lost, its group had no majority,
and it waited for a source at the lost site until that was suspected. This was inferred from the moves around other cuts, and then reproduced in a story, where a read took 2.8 s.
Giving up a source that has missed three quick probes made that 1.8 s. The rest was the learner's back-off and the reader's ever slower repeats. Without those it is under 1.5 s.
A change of view also costs the balancer eight times as much now. That gain was not measured alone.

## A fourth member

With `days calm --nodes 36 --links 100 --seconds 20 --warm-up 12 --stalls`, 37 of 152,000 operations were late, nearly all reads whose hedge came too late from a far site. Asking four members always would cost about a tenth
more packets. A read now asks the next member at the last moment at which that can answer within 85 ms, and at once only if the others are not due by then. By the spread of seats that is about one read in nine.
One operation was late.

Serving pages and prepares in a later view was not built. A replica at the reader's own site reports the new view within a millisecond, and no miss of that day had this cause. Nor was a page's second segment asked for rows at once.

## The other heavy senders

On 198 nodes with all of peak's pages, three nodes sent 62 to 77 Mbit/s of rows, in 340 to 700 replies a second. That is 12 to 23 KB a reply, so long pages of histories are as likely as categories; the keys were not traced.
The balancer counted only rows, so it now counts each KiB of a reply as one read.

## A collapse on 396 nodes

`days calm --nodes 396 --links 100 --seconds 6 --warm-up 11` had 90.5% on time, and almost no edit or newest page. Nobody shared that page: each replica of the tail answered up to 1,900 reads a second.
The likely loop was read from the code. A caller read for itself if it avoided every member, and members behind full links all call themselves slow. A story with five slow replicas shows it, and so does
`days calm --nodes 60 --links 25 --seconds 6 --warm-up 9 --mix recent=2000,edit=300`, which had 7% on time with that rule and 100% without it.
A caller now prefers a slow member to none, and a page that needed a fence still counts as popular.

The day was repeated once, at `04eeae79`. It had 96.2% on time: 92 to 95% in its first three seconds, in which the tail's seats seem to have moved and most edits were late, and 98.3 to 99.0% in the other three.
Only 26, 63 and 65% of the newest pages were on time by site, mostly for `shared_page/peer_working`. The tail's replicas received 66 to 80 Mbit/s in about 17,000 packets a second, and two replicas of other pages sent 69 and 75.
The sequencer had 47 each way, and the median node 16 and 17. So the collapse is gone, and the target is still missed. Eleven seconds of warm-up may be too few for the balancer.
With site a lost, one run of that commit had 94.6% on time, and 78 to 86% after its return. [Real processes](capped-fleet.md) later used far less of their links.

Two other replicas at site c also sent about 90 Mbit/s of pages, at 36 to 40 KB a reply. The balancer had had only a few seconds of traffic to go by. Whether it relieves them in time is open.
