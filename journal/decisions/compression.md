# Compressing values and packets

## The problem

On 396 simulated nodes at peak the sequencer sent 160 Mbit/s and a replica of the tail 80, where a donor has 100. Repair moves 19 GB over the same links.
Nothing on a link was compressed. On a disk each value went through LZ4 twice at each of five replicas, in the WAL and in its file of values.

## The codec

Each value was compressed by itself, with a context that is used again. A cell has the size that is left, and the microseconds to pack and to unpack, as the best of seven rounds on one core.
*Text* is the benchmark's, and *prose* was one English document with tables.

| bytes | LZ4 | zstd -1 | **zstd 1** | zstd 1, matches of 7 in a tiny table | zstd 3 |
|---|---|---|---|---|---|
| text, 128 | 1.00, 0.3, 0.0 | 1.07, 0.7, 0.0 | 0.79, 2.9, 1.3 | 0.79, 3.1, 1.5 | 0.80, 4.0, 1.6 |
| text, 256 | 0.98, 0.4, 0.1 | 1.03, 1.6, 0.1 | 0.68, 4.2, 1.8 | 0.69, 2.8, 1.3 | 0.68, 3.5, 1.6 |
| text, 500 | 0.97, 0.7, 0.1 | 0.98, 1.6, 0.2 | 0.62, 4.0, 1.5 | 0.62, 3.2, 1.3 | 0.62, 4.5, 1.6 |
| text, 1,500 | 0.93, 2.1, 0.4 | 0.92, 3.3, 0.6 | 0.56, 7.4, 2.9 | 0.56, 6.5, 2.2 | 0.56, 8.9, 3.1 |
| text, 300,000 | 0.81, 744, 102 | 0.75, 998, 208 | 0.47, 1,176, 265 | 0.53, 493, 144 | 0.43, 2,003, 319 |
| prose, 4,000 | 0.76, 5.0, 1.1 | 0.72, 9.6, 2.9 | 0.53, 16.9, 6.5 | 0.60, 11.2, 4.0 | 0.53, 18.7, 5.5 |
| noise, 1,500 | 1.00, 0.5 | 1.01, 0.8 | 1.01, 1.7 | 1.01, 1.8 | 1.01, 2.2 |
| noise, 300,000 | 1.00, 14 | 1.00, 18 | 1.00, 33 | 1.00, 30 | 1.00, 41 |

A short text has few repeats, so the gain is nearly all from entropy coding, which LZ4 lacks. The store's LZ4 had saved only 7% of a median article.
Values of 256 bytes or more get zstd 1, and stay plain unless that saves an eighth. A smaller one would save under 80 bytes for the 1.3 µs that any frame costs each reader.

Packets are another matter. Their keys, ids and votes repeat, and they are packed at every hop, so they get LZ4. Those with shared pages or batches of a feed get zstd, since they carry
plain values from one node to many. A packet of more than 64 KiB is left alone. So it needs no more room unpacked than any small frame, and the receiver's budgets stay as they were.

## Where the flag is

| option | why not |
|---|---|
| A first byte in every value | Folders of format 10 would have to be rewritten. |
| A magic prefix on packed values | An old value could begin with it, and a safe one is as long as the gain on a small value. |
| Each store packs for itself | It is five times the work, and the links gain nothing. |
| **A spare bit of the version's generation, and a third case in a write's `Option`** | Old records read as they are. All replicas hold the coordinator's bytes, so digests agree whatever zstd a later release has. |

Limits, pages, the sizes of segments and memory budgets count unpacked bytes. The exception is a leased key in its segment's size, since the head of its record has no room for the length.
Reads of single keys had been bounded by the bytes of their replies, and 4 MiB of zeros now come in 150 bytes. So a turn unpacks only a quarter of the readers' budget.

## The header

With values packed, the simulator showed that headers were a third of what the tail received. About 85 bytes of each name the ring, the era, both ends and the sequencer. Those fields now come
first, and a frame says how many bytes it shares with the one before. That is done as frames are written, since the outbox may drop some. A relayed packet keeps its inner header, and LZ4 takes
the repeats out of a bundle. One LZ4 stream for each connection would do both jobs, but takes over 64 KiB each way, and a node may have a thousand connections.

## What it costs

On six nodes at 12,000 operations a second, the profile gave 15 of 170 µs to values: 8.3 for unpacking pages of revisions, 4.6 for articles and 2.5 for packing. Packets took 6 more, and 20 of 650 on sixteen nodes
at a donor's rate. So a packet that only answers reads of single keys is no longer tried, and nor is one for the same machine. **Figures from one address therefore leave the packets' share out.**

The wrong guess was that packing once would also save processor time, since the replicas' LZ4 goes away. That was 2 µs an operation, and each value is read far more often than it is written.

Scripted stories fill values with one letter to load a link, and would have passed without testing anything. They run with packing off. The days pack, and write random letters. Some random seeds pack every value, however small.
