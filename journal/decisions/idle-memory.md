# Giving memory back

## The problem

A node that had taken in 8 MB of an import kept 70 to 90 MB for good, and had 23 after a restart.

## What held it

From the allocator's heap profile, and from changing one thing at a time on rings of 25 and 100:

| what | change |
|---|---|
| The row cache gave nothing up below its 320 MiB, and rows that are not folded cannot go. An idle node never folded | In a lull the log is folded once, and rows that nobody reads go |
| The allocator returns only whole huge pages, and one small object keeps each. This was over half of what remained: 50 MB against 21 | In a lull it may split them, and the process takes no new ones |
| The last fold's buffer, the drafts of the log, and RocksDB's blocks | Freed in a lull |
| A connection kept up to 64 KB in each of three buffers after a burst: two thirds of a founder's live heap | Freed after three silent seconds |

A **lull** (`storage/lull.rs`) is twenty seconds with under 400 reads of the store and 50 KB of writes a second, or ten minutes for a node with over 96 MiB
in its caches, which would be dear to fill again at peak. Above that nothing changes, but for a timer on each connection with large buffers.

Two things cost an idle node syncs and time. For five minutes after a write, each resting segment raised its floors every second; now it does every ten. And the random head start of
a log file was mostly enough to have a quiet node fold again a minute later, with nearly nothing in it.

## The figures

Development builds, one run each, on cores that others used too.

| | before | after |
|---|---|---|
| `scripts/scale import 100 1000000 60`, an idle node | 70 to 90 MB (PSS), as recorded earlier | **19.8 MB**, and 0.39% of a core |
| 70 nodes under 8 operations a second each, side by side | 66 MB, 2,320 µs an operation | 27 MB, 2,130 µs, and as many syncs |

## What failed, and what is left

- **Doing without huge pages** costs a busy node 8 to 9% more CPU: 187 µs an operation against 171, and 155 against 143, side by side.
- The connections' buffers were first taken for the cause of the 50 MB. Freeing them changed nothing until huge pages could be split.
- After a lull the caches are cold, and the heap is in small pages until the kernel joins them again. What that costs a node that turns busy was not measured.
- The kernel may put off freeing the rest of a split page until it needs the memory, so `free` can lag behind PSS.
- CPU is still above the aim of 0.3%. The profile is flat: 22 packets and two beats a second, on cold caches.
