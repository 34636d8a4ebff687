# One machine, beside the release and etcd

**A busy ring of 25 is a sixth dearer than at `1fdf7a96`, and no longer holds peak. Hundreds of processes serve more than they did. Of [the aims](cost-of-an-operation.md), only that for bytes written was met, and only in short runs at peak.**

## The method

`3f6630a0` and `1fdf7a96` ran in turn, three times, on a quiet virtual machine of 32 cores. Both had thin LTO, and no profile guidance or TLS. The rings were those of `scripts/cost`, but loaded with `--load-by-puts`.
In each round both had the newer generator and the same fresh 200,000 articles. The rates followed each other on one ring, each after 3 s of warm-up. No answer was wrong, and every audit was clean.

| 25 nodes | `3f6630a0`, % on time | µs an operation | `1fdf7a96`, % on time | µs an operation | aim, µs |
|---|---|---|---|---|--:|
| 85,000 a second for 7 s, 5 s after the load | 97.1, 93.8, 86.2 | 287, 286, 294 | 97.3, 99.89, 98.7 | 258, 250, 264 | |
| then for 45 s | 88.2, 90.3, 81.5 | 289, 286, 293 | 99.93, 99.91, 97.3 | 246, 243, 260 | 110 |
| 70,000 for 6 s | 99.6, 100, 99.8 | 326, 315, 312 | 100, 100, 100 | 262, 253, 271 | |
| 213 for each node, for 6 s | 100, 100, 100 | 993, 1,214, 1,200 | 100, 100, 100 | 822, 929, 852 | 350 |
| 5,000 edits alone, for 6 s | 100, 100, 99.4 | 2,910, 2,741, 3,287 | 100, 100, 100 | 2,757, 2,714, 2,864 | 1,000 |
| 100,000 for 6 s | 56.4, 51.7, 50.0 | 309, 297, 323 | 99.7, 84.3, 84.8 | 220, 240, 236 | |

The row of 213 includes whatever background work peak had left. Over the 45 s, the disk was written 2.45, 2.37 and 2.41 times the committed bytes, against 3.33, 3.42 and 3.48. The aim is 2.5.
With edits alone it was 2.8 to 3.5, against 3.6 to 4.2.

| 1,000 processes | `3f6630a0` | `1fdf7a96` |
|---|---|---|
| ms a second for a node without traffic, 25 s after the load | 19.2, 20.8, 13.2 | 13.5, 10.6, 10.9 |
| % on time at 2,000 a second, in the first 15 s | 80.5, 99.4, 98.8 | 76.7, 86.4, 99.4 |
| at 4,000, for 8 s | 99.76, 99.89, 99.20 | 55.1, 97.8, 48.9 |
| at 6,000, for 8 s | 99.4, 95.2, 10.9 | 9.6, 13.6, 3.9 |
| GB of anonymous memory by then | 68, 67, 65 | 51, 49, 50 |

The aims were 2 ms and 42,500 a second. The first row is no true rest, since the load was probably still spreading.

`9a99e102` ran once, without audits. 35 s after the load, a node of 1,000 took 8.2 ms in both versions. **400 processes** had 99.997% on time at 14,000 a second and 99.3% at 20,000, where `1fdf7a96` had 54.2 and 17.7%.

**A gateway** on two cores was offered 20,000 a second before 25 nodes with 100,000 articles. It had 99.7, 99.4 and 100% on time for 5 s, and then 99.6, 99.2 and 85.7% for 10 s. It used 1.3 to 1.4 cores, or about 65 to 70 µs an operation.

The first version, `d2c46d6`, was not timed: the script gave its `torc up` options that it does not have. Nor was peak run for 15 minutes, or from cold disks.

## Beside etcd

| `scripts/etcd-cluster`, 6 s of the mix | % on time | µs an operation |
|---|---|---|
| 6,000 a second | 100, 100, 100 | 1,302, 1,308, 1,360 |
| 9,000 | 100, 100, 99.97 | 1,353, 1,372, 1,439 |
| 12,000 | 93.3, 97.6, 88.8 | 1,918, 1,890, 2,038 |

So 25 nodes answer about 6.5 times as many operations on time at peak as etcd does at 12,000. The aim was 6, but etcd was not offered more, and may do more.

Single calls were timed on five nodes of each, by clients that wait for each answer and have keys of their own, with random values of 256 bytes. A cell has the median ms of one client over 0.4 s, and then the rate a second of 32 clients over 1 s.
torc ran three times. etcd ran twice, since it once failed to start. Values, counts and events were checked.

| | torc, gRPC | etcd, gRPC | torc, JSON | etcd, JSON |
|---|---|---|---|---|
| put | 6.5–9.5; 3,075–3,941 | 1.4–1.7; 7,668–8,288 | 1.9–3.6; 3,254–4,155 | 1.9–2.1; 7,073–7,341 |
| put and delete | 4.2–8.2; 1,338–1,878 | 2.9–3.1; 4,259–4,487 | 4.8–11.5; 1,319–1,843 | 3.4–4.1; 3,799–3,830 |
| put and get 256 KiB | 8.5–13.4; 371–427 | 5.7–6.0; 484–532 | 27–40; 385–445 | 14–20; 390–435 |
| scan 10,000 keys | 15–33; 285–296 | 20–26; 379–408 | 52–79; 152–165 | 130; 108–110 |
| put and await its event | 32; 1,018–1,027 | 1.3–1.7; 7,914–8,134 | 32–33; 1,019–1,027 | 1.7–2.2; 6,326–6,835 |
| grant, put, revoke and get | 30; 436–476 | 6.4–6.5; 1,696–1,827 | 12–31; 399–435 | 6.6–8.3; 1,504–1,706 |
| lock and unlock | 11–13; 655–750 | 3.1–3.8; 3,533–3,902 | 10–17; 719–750 | 3.7–4.0; 3,378–3,607 |

The worst gap is the watch, and it was not mended.

## Where the time goes

These profiles are of `72da4721`, on six cores of a crowded machine.

| % of the CPU | 10 nodes at 12,000 a second | 120 nodes at 800 | 60 at rest |
|---|--:|--:|--:|
| the protocol and the store's cache | 54 | 36 | 44 |
| the client port | 11 | 5 | |
| connections and decoding | 6 | 9 | 8 |
| sockets, in the kernel | 9 | 13 | 10 |
| sleeping and waking | 2 | 21 | 23 |
| the other threads | 14 | 9 | 5 |

On the busy ring, zstd has 6.4%, the search of the cache's index 2.4%, and no other function of torc's has 2%, even with its allocations and copies. The thin one sends 19 packets for an operation, and makes 30 syncs for an edit.
1,000 processes run out of cores, and in their first minute of traffic they also open 2,000 to 10,000 connections a second.

**zstd explains less than half of the gap to `1fdf7a96`, and the rest was not found.** It is user time, and it is larger on a settled ring, since only the release gets cheaper after its first seconds.

## What was tried

None of these was adopted. Unless a row says otherwise, it is one run of small rings side by side on that crowded machine.

| trial | µs an operation, without and with it |
|---|---|
| Values under 1 KiB stay plain if all peers are on the node's own machine | 222 and 218, 351 and 337, 284 and 277, in three runs whose builds were also some commits apart. A fleet would gain nothing. |
| The program's code in huge pages | 1,076 and 1,087 on a thin ring; 211 and 212 on a busy one |
| `SCHED_BATCH` | 1,076 and 1,061; on 25 nodes at peak on the quiet machine, 273 and then 286 |
| The heap always in huge pages, against never | 1,139 and 1,076, for half as much memory again, which 1,000 processes cannot spare |
| `MIMALLOC_PURGE_DECOMMITS=0` | 211 and 207, for a quarter more memory |

The wrong guesses were that the gap came from measuring just after the load, and then that some background work grew with time. A profile after 70 s of traffic showed none.
