# Forty-five donors of full size

## The questions

1. With standing queues, reads that ask five, crowding and the faster copies, do 45 nodes of 19 GB keep 99.9% on time at their share of peak, with TLS, packets of 1,500 bytes and a death? What happens at twice that?
2. Where does a node's time go then, and how long does a repair take?
3. How fast can a load go without caps, and how much does one gateway's machine carry? Those two set the timetable of a run on 400.

One machine's disk holds four such nodes at most, so its caches and repairs say little. Forty-five is the size of the two earlier trials, and the least at which each node has about as many peers in its groups as it has seats.

## The answer

**99.48% were on time over seven minutes with a death, where the floor was 100%. Nearly all the misses fell into the repair.** No answer was wrong, and all audits were clean.

This is one ring, played by `scripts/fleet/play.py`. Each node had a virtual machine of two cores, and was pinned to one of them, with 2 GiB including its file cache, 100 Mbit/s and 1,000 disk operations a second. Six gateways had machines of their own, each beside its generator. The first day ran `db6cb6a3` with the mended upload below, and began right after the load.

| seconds | | on time, by 10 s |
|---|---|--:|
| 0–100 | cold caches, and moves for balance of 70 MB/s | 99.84 to 99.99% |
| 100–210 | a node is killed at 105, and thin members vote | 99.63 to 99.97% |
| 210–300 | its 59 seats are copied, at up to 150 MB/s | 96.7 to 99.7% |
| 300–420 | whole again from about 330 | 99.69 to 99.99% |

The median read took 37 ms and the ideal one 23. The median node used 0.43 of a core, 27 Mbit/s and 620 disk operations a second, and the busiest disk wrote 944 times. Twice the share was not run.

**The machines' networks are dear.** They are tunnels in user space, which took another 0.7 of a core at a node and 1.4 at a gateway, at a higher priority than torc. A node's thread waited for its core as long as it ran.

## Reads during a repair

Four fifths of the misses were `read/peer_overloaded`. Copies halved only while a queue was longer than tolerable, and grew again as soon as it was not. So they kept the windows narrowed, and readers leave out a member whose window is. A thread that waits for its core also believed every lag, by a rule that was meant for many nodes on one machine.

`b5c06e6b` has switches, which a file changed every 30 s on the running ring. A node died every 100 s, and the tail got all of peak's writes beside the nodes' share. These are the reads on time in three rounds, without each slot's first 6 s:

| | reads on time |
|---|--:|
| unchanged | 96.7, 99.2, 96.7% |
| only a thread that gathers its input can lack a core | 98.7, 99.4, 95.4% |
| also, readers take precautions unless the window holds them back | 98.5, 99.6, 97.0% |
| also, copies keep slowing while any window is narrowed | 99.8, 99.4, 99.3% |

The slots differ in how much was being copied, so only the last step is clear. The first is kept because its premise was false. The second is in `139ed01e`, and was removed: in a simulated rush on full links it left 47 edits a second on time, where 66 are asked for. What the last step costs in the time of a repair was not measured.

## The tail

A bare `append` stands for an edit at the tail, so 45 nodes can show it at peak. Alone, 2,500 appends and 1,000 newest pages a second were all on time. Twice that had 97.7%. Beside the nodes' share of everything else, **15 to 50% of the writes were refused, and 5 to 15% of the newest pages were late.**

- The tail's replicas used 0.6 of a core. Their threads ran for 0.45 and waited for 0.4, so they lagged by 4 to 10 ms, and their processor's window never opened. Their profile is flat, with no function over 8%.
- A gateway learns that it has over 64 requests in a segment only while that window is open. These six had over 100 each, and never learned it. In a later run, in which the windows were switched off for a while, they did, and then 0.2 and 0.9% were refused under the usual rules.
- **No windows at all were no better.** The newest pages then had 61 to 88% on time, against 87 and 97% with them, and 82 to 95% with three times their thresholds.
- The sequencer changed every 20 to 30 s.
- Once a node's thread ran at 0.7 of a core for minutes with little traffic and 3,000 intents. It had stopped by the time that it was profiled.

## The load

Without caps, half of the shares had ended after 1,189 s, nine tenths after 1,276, and all after 1,309. That is 15 MB/s a node, hardly more than a donor's link allows. The median node used 0.44 of a core, and its disk was idle. It waited for the few machines that were half as fast, since a file is committed only when all its members have it.

**Those slow nodes received ten times their share**, as two had in an earlier trial: 16 to 33 GB, when the others had 2.4. A member with 192 MiB of files waiting dropped the next one, and said at the next query that it was missing. So each was sent again twice a second, which took the processor that the member needed to catch up. It now asks again only once it has kept room for the file. After a restart with that, the same nodes received at most 2.5 times what they committed. The story `a_member_without_room_asks_for_a_file_again_only_when_it_has_some` had 247 uploads of 60 files without it, and allows 120.

The load did not get faster by that. Giving the nodes their second core raised it by about a quarter.
