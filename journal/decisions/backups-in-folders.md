# Backups from the replicas, in folders

Every page of a backup went from a replica to some coordinator and on to the command, uncompressed. That made 25 MB/s on 12 nodes at
three sites, one donor with a slow uplink made it three times slower, and a killed backup began again. A follower was one watch of
all keys, which at peak would have needed 500 Mbit/s at two donors.

All figures below are single runs on four cores that other work kept busy. Trust the bytes more than the seconds.

## The folder

The manifest is written first, and never changes. Each file is an ordinary backup of one range, and gets its name when it is whole. A
manifest written last, with each file's checksum, would have needed a step that gathers the parts of several machines. This way,
resuming and sharing are one rule: make the files of your part that are missing. Running the command on a finished folder is an
error, or a nightly job that always names the same folder would seem to succeed.

## Pages

One replica may lack committed writes. So a replica's own node coordinates an ordinary strict read, and the protocol has no new
kind of read. The node compresses the page, and the command stores it as it comes. The connection is paced as a copy's is.

A stream gets 256 KB for each round trip to the next site, which is too little for a ring with a dozen large segments. So a replica
divides such a segment by its sample of keys, and serves three streams.

| 977 MB, 12 nodes, links of 100 Mbit/s, level 3 | |
|---|---|
| four runs, to a folder or a file | 10.7 to 12.8 s, or 76 to 91 MB/s, with the cores full |
| of those, with one donor at 10 Mbit/s | 10.7 s |
| between nodes, for each byte | 0.02 bytes, and formerly 0.7 |
| to the command, for each byte | 0.40 bytes, and formerly 1.07 |
| the command's memory | 94 to 122 MB, and 79 MB for a ninth of the data |

zstd was over 40% of the nodes' work, so the default level is now 1, which sends 0.46 bytes for each. That was not timed at this size.

With uplinks of 5 Mbit/s, so that the cores were not the limit, 12 nodes took 63 s and 24 took 22 s. The first of those overlapped
the balancing after a load, so the ratio flatters. At such rates the pacing keeps a stream near its floor, and after a choked link
it takes ten seconds to rise again.

## Yielding

I guessed that pacing the link would be enough. It was not: nodes that share cores lost them to the backup. Now a scan rests for a
multiple of the time that its page took, while its node has requests or syncs. `torc-lab day` with 6 nodes and no churn:

| | on time | compressed, in 48 s |
|---|---|---|
| no backup | 99.52% | |
| pacing alone | 89.25% | 410 MB |
| with rests | 99.12% | 94 MB |

With 9 nodes and a death, it was 96.1% beside a backup and 99.3% without. The bench fell behind in all five runs.

## The follower

A watch for each group of segments was the obvious way. But a feed asks every replica for values while its batches are small, and
passes them through a tree. The reading of the clocks also asked every segment from one node, each second. So the follower works in
rounds. It asks a near replica of each segment for the present, and then for one sweep up to that revision. A round that breaks off is
cut from the file, since it may have a part of a transaction.

At 300 edits a second on 12 nodes, which is twice a node's share of peak, an edit took 1.8 KB in the folder. The follower used to receive 4.2.
The busiest node sent 1.6 Mbit/s more than without a follower, where two used to receive 31 more.

Later full backups are merged from the folder, and pages that no change touches are copied unopened. They stay single files, as
their names are documented.

## Releasing a hold

Holds spread in every packet, so ending one at once would take a second kind of gossip that outranks the first. Instead one row
says up to which revision no hold is renewed, and the hold runs out in five minutes. The last backup's revision is such a row too.
A holder's name is remembered only by the nodes that it asks.
