# Backups

Tallgrass's 1.5 TB takes four hours at 100 MB a second, and history lasts five minutes.

## Outlasting the window

| option | why not, or why |
|---|---|
| Copy at moving revisions, then catch up by `mod_revision` | Deletions show only in a pass over all keys at the last revision, and two billion keys do not fit in the window either. |
| Follow the journals of the part already copied | Needs a new request with quorum merging, and a file whose records must be applied in order. |
| A floor in each segment's view | Durable, but a view change in every segment, and again to end it. |
| **A hold that every packet repeats** | 50 lines, and one byte a packet when there is none. It needs no knowledge of segments, and reaches a newcomer before any data. |

A hold only delays collection. The check that makes an answer right, a replica's own horizon, is untouched, so a lost hold
gives "compacted" and never a mixed file. The price is disk. At 5,000 edits a second of about 3 KB, four hours keep
some 2.7 GB more on each of 400 nodes, beside the 19 GB that it holds. That is arithmetic, not a measurement.

Two things were not in the first sketch. One pair of "oldest revision, latest expiry" would let back-to-back backups hold
the first one's revision for ever, so holds are a short list. And a member that is cut off misses the renewals, and would
come back having let the past go, so it now leaves its horizon alone while its group is silent.

## Choosing the revision

The first page of a read of everything gives one instant, but all segments must hold still together. In the simulator, with
100 nodes at three sites, 104 tiny segments still being balanced, and 250 edits a second, four of five such reads took over
a second and the fifth failed at ten. So after five seconds the backup settles for the latest of each segment's own
instant, and says so. That is consistent and has all that was acknowledged. It gives up only the order in real time of
unrelated transactions near the cut.

## Restoring

A retried batch of plain puts could land after the site had gone back to work. So each key is put only if absent, and a batch
that fails its compare reads what is there. The same rule resumes a broken run and fills a ring that is in use, with no
record of progress anywhere.

## Measured

One run of the development build, on 14 cores that others kept at a load of 70 to 95: 366,276 keys, 289 MiB.

| | seconds | the command's peak memory |
|---|--:|--:|
| Backup of 15 nodes with TLS, under 3,000 operations a second | 3.0 | 46 MiB |
| Restore into 9 nodes | 24.7 | 42 MiB |
| The same again with `--missing-only` | 13.4 | 44 MiB |

Nothing larger has been tried, and nothing longer than the tests' ten seconds against a window of three.
