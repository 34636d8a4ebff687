# A node of 25 million keys

## The problem

It should stay under 1 GB and restart in under 10 s. [The first trial](balancing.md#on-real-processes) gave 1.4 GB and 16.5 s.

All figures here are from `scripts/scale full` or its parts: three nodes, 700-byte values, development builds, and twelve cores that
were shared with other work at a load average of 15 to 135. Each is one run. Memory is a process's peak resident size.

## The restart

The engine opened in a second or two. The rest was counting bytes: every change of view read the segment's whole sample again, on
every member, and a restart changes every view. That is 1.2 million rows, through a cache that holds a twentieth of them. Writes
keep the count exact, so it is now taken only at the start and when a border moves. The rules of a restart are as they were.

## The memory

The allocator's own figures for each size of block showed five causes.

| cause | about | the change |
|---|--:|---|
| RocksDB kept every file's whole index in memory | 200 MB | indexes have two levels, and their parts go through the block cache |
| a leaf of the cache doubled its room, up to twice what it can use | 130 MB | it grows to 32 slots and no further |
| a leaf's first value was never evicted, and one in 31 kept all their pages from the allocator | 200 MB | only its key stays |
| a leaf whose rows were deleted kept its room, uncounted | not measured | it shrinks |
| tombstones filled the cache while the values that they drove out still held its old pages | 200 MB | a tombstone counts as much as the value that it replaced |

The last shows only if the cache was filled out of key order, as by random reads or by a repair. It was missed until the whole
trial was run, which then still reached 1.09 GB.

| | before | without the last two changes | with all |
|---|--:|--:|--:|
| import (the last two columns: sampled once a minute) | 0.97 GB | 0.84 GB | 0.84 GB |
| scan of all 18.9 GB | not run | 0.90 GB | 0.90 GB |
| delete of 3 million keys | 1.27 GB | 1.09 GB | **0.93 GB**; 0.90 and 0.79 on the other two |
| voting everywhere after `kill -9` | 9.8 s straight after the import; 2.4 s ten minutes later | 1.9 s | **1.5 s** |

A long delete, of 5 million keys with 15 s of history so that sweeping ran too, was level at 0.86 GB from about its first minute to its
end, 159 s in. That was before the last change.

## Deleting everything

The whole trial, on five cores that were shared with other work, at a load average of 20 to 850.

Deleted values stay for five minutes as history, and were not compressed there. At 16,000 deletes a second the three nodes grew from 12 GB of disk to 30.
That run was ended after about three fifths of the keys, when the shared disk ran low. Old values are now compressed one by one, as they are folded in.
What that costs in CPU at peak has not been measured.

| | history as it was | compressed |
|---|--:|--:|
| import; scan | 561 s; 163 s | 845 s; 139 s |
| most memory by then | 0.90 GB | 0.88 GB |
| voting everywhere after `kill -9` | 1.5 s | **1.7 s** |
| repair; reads on time meanwhile | 233 s; 35% | 220 s; 83% |
| delete of all 25 million | not finished | 789 s |
| most memory by the end | 0.93 GB, sampled | **0.95 GB**; 0.93 and 0.89 on the other two |
| most disk, all three | 30 GB | 22 GB, at three times the rate of deletes |
| the first page beyond the tombstones | | 36 ms |

Memory rose by some 30 MB when sweeping began, five minutes in, and was otherwise level. From then on the deletes went at less than half their
first rate of about 50,000 a second. The cores also grew more crowded, so it is not known how much of that is the sweeping.

## Wrong guesses

- *The allocator keeps freed memory too long.* One second in place of six changed nothing: 0.94 GB against 0.95.
- *Only huge pages are to blame for what is resident and not in use.* Giving memory back in pieces of 64 KiB did keep the two close,
  but took only some 50 MB off the peak. It splits the huge pages under the cache, so it was not kept.

## Still open

- The cache counts bytes, and the allocator pages. A change from large values to small ones under *other* keys can still cost
  a second cache's worth.
- Bloom filters stay in memory, 31 MB for these keys. A start still reads the whole sample once.
- A long scan drives other rows out of the cache.
- The slack is only 5%. About a quarter of what is resident is free in the allocator, and memory still creeps up by 0.2 GB in the
  course of the import.
- The repair took 230 and 198 s, during which only 59% and 97% of 500 random reads a second were on time, and 35% and 83% in the runs above. That was not looked into.
