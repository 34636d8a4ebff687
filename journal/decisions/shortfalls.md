# Where 0.1.0 falls short

Until this point nearly every measurement had been of a calm ring. These trials of version 0.1.0 (`d2c46d6`) looked for
the conditions under which it does badly, so that later work has something to be compared with. Take each figure as one
run. Only the figures below were kept, and not the reports or the exact commands.

## A sick machine and a lost site

108 nodes ran on 36 machines at three sites, and `torc bench` offered each node the share of peak that it would have in a
ring of 400. Requests that were sent to the sick machine itself are counted too.

| condition | on time |
|---|--:|
| no fault | 99.99% |
| one machine's disk limited to 100 operations a second | 99.75% |
| one machine dropping 5% of its packets | 99.57% |
| one machine without power, over the next 20 s | 97.9% |
| a site cut off, at the other two: the first 10 s | 64% |
| the 20 s after those | 94% |
| the site back: the first 10 s | 70% |

When the whole ring had lost power and started again, the most distant site had only reached 95 to 98% after the better
part of a minute.

## Listings and popular keys

A page with a limit asks every segment of its range, however early the page ends. Fifteen nodes were asked for the last
50 entries of one listing:

| segments in the listing | CPU for the page |
|--:|--:|
| 24 | 5 ms |
| 200 | 14 ms |
| 1,000 | 260 ms, and the answer took 270 ms |

A read waits until the writes that are in progress on its key have committed. On 18 nodes at three sites, with
`--hot-reads 0.25`, the most distant site had 99.96% of its reads on time. Adding `--hot-edits 0.05` brought that down to
96.5%. A similar trial on 108 nodes gave 88%.

A page of a range that is being written needs as many as four round trips. With busy categories and larger transactions,
the most distant site got one such page in ten late. Pages also stall for a second or longer when a range first gets
traffic, and when the end of a growing listing is split.

## The cost of an edit

25 nodes ran on one machine of 32 cores.

| operation | server CPU |
|---|--:|
| a read of one key | 59 µs |
| a page | 230 µs |
| an edit of five keys | 2,000 µs |
| the mean of the mix at peak | 214 µs |

Offered nothing but edits, the ring managed about 12,000 a second. A tuned etcd on the same machine needed 2,600 µs for an
edit, and 1,440 µs on another day. So torc's lead over etcd on the whole mix comes from its reads.

Peak was 99.42% on time over 330 s. The edits amount to about 100 MB a second over their five copies, yet the disk was
written at about 600 MB a second. In the last 15 s that reached 1,000, the disk was 98% busy, and only 93% were on time.
This may well be what caused [the late bursts](peak.md#contention-hiccups-and-the-log) of earlier long runs, but that has not been
confirmed. At the end, 12 GB of replicas took up 40 GB of disk.

1,000 processes on that machine needed 17 cores for 3,500 operations a second. They held about 4,900, and at 9,600 only 6%
were on time.

On separate machines that were two thirds idle, unrelated reads were refused as overload while a bulk load or a hot range
was active. A node under strain makes its peers lower their limits for all requests, not only for those that involve it.
