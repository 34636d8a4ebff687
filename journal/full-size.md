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

## Wrong guesses

- *The allocator keeps freed memory too long.* One second in place of six changed nothing: 0.94 GB against 0.95.
- *Only huge pages are to blame for what is resident and not in use.* Giving memory back in pieces of 64 KiB did keep the two close,
  but took only some 50 MB off the peak. It splits the huge pages under the cache, so it was not kept.

## Still open

- The cache counts bytes, and the allocator pages. A change from large values to small ones under *other* keys can still cost
  a second cache's worth.
- Bloom filters stay in memory, 31 MB for these keys. A start still reads the whole sample once.
- A long scan drives other rows out of the cache.
- The slack is only 7%. About a quarter of what is resident is free in the allocator, and memory still creeps up by 0.2 GB in the
  course of the import.
- The repair took 230 and 198 s, during which only 59% and 97% of 500 random reads a second were on time. That was not looked into.
