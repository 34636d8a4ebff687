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

No more bytes than that have been tried, and nothing longer than the tests' ten seconds against a window of three.

## Putting one prefix back

A restore could only add keys, so the one way to undo a bad overwrite was to delete everything and load everything. An
overwrite also has to delete the keys that were added since the backup, and the file's pages are in no order.

| option | why not, or why |
|---|---|
| Delete the prefix, then load it | The site has no articles in between, and every key is written even if few were damaged. |
| Write the file in key order, and merge it with the ring | The backup could no longer read many segments at once without holding their pages. |
| **Let each page name the range that it covers** | A page then also says which keys did not exist, and can be compared with the ring by itself. |

Because a missing page would now mean wrong deletes or none, both the writer and the reader check that the pages cover the
range exactly once. A file of format 1 has no ranges, but each of its pages is a run without gaps, so the reader hands out the
stretches between them as empty pages once it has seen the end. `torc delete-range` is the same code with one empty page.

Every write is guarded by the `mod_revision` that was read, so that a late copy does no harm. When a guard fails, the batch is
split into the keys that were written meanwhile and the others, and halved, so one busy key ends up alone.

We had believed that "put if absent" was safe however late it came. It is [not quite](unknown-outcomes.md): it can add keys
again after all of them were deleted. Closing that needs a key that exists to guard on. A marker key would show up in the
user's ranges, and its own creation has the same flaw, so we state the limit instead.

Pages are compressed one by one rather than as a stream, so the restore of a prefix unpacks only its own pages. On 193 MiB of the
benchmark's data, zstd's levels 1, 3 and 9 gave 84, 72 and 69 MiB. The default is 3.

The first record names the ring and the revision, and a reader refuses a kind of record that it does not know. That left room for
[files of changes](#following-the-changes).

These are single runs of the development build, with 9 nodes on one machine whose 32 cores others kept at a load of about 60.
The million keys had 13 bytes each, and values of about 80.

| a million keys | seconds | the command's peak memory |
|---|--:|--:|
| Backup | 0.6 | 47 MiB |
| `delete-range`: the count, and then the deletes | 5 and 16 | 35 MiB |
| Restore into the emptied prefix | 31 | 71 MiB |
| A dry run of an overwrite that finds nothing to do | 1.6 | 81 MiB |

The delete is not always that fast. Five runs of a million keys took 16, 30, 131, 146 and 164 seconds, at machine loads of 60 to
120. The three slow ones deleted keys that had been deleted and restored a minute before. Beside 2,000 of the benchmark's operations
a second, 99.0% of those were on time in the run of 30 seconds, and 89% and 78% in two slow ones, where most misses were refusals
for overload. One of the two had only 4 batches in flight instead of 16. After three rounds of loading and deleting, that ring had
moved 1,170 seats and copied 14 GB, for well under 1 GB of data. So we suspect that the balancer chases the moving heat, but we
have not shown that.

## Following the changes

With whole backups alone, undoing a bot's work also undid a day of honest work. `torc backup --follow` is an ordinary client of
[a watch](watches.md), so it needs nothing new from the nodes, and a certificate that is limited to a prefix can use it.

| question | the options, and the choice |
|---|---|
| One growing file, or many? | A file that is appended to needs rules for a torn end, and cannot be copied safely while it grows. We close a file every minute, and name it only when it is whole. The price is that the last minute is on no other disk yet. |
| How do changes meet the full backup? | Loading the backup and then replaying the changes would write every damaged key twice, show clients states that never existed, and leave no dry run. So the last change of each key is laid over the backup's pages before the loader sees them. |
| Where are the changes sorted? | A day at peak has two billion of them, so not in memory. RocksDB is in the binary already, and a temporary database does it in a few lines. |
| How does a time become a revision? | Revisions look like times of day, but fall behind with every outage. The time at which a change was received is no good either, since the follower may be catching up. So it reads the ring's revision once a second, and notes its own clock beside it. A restore counts back from the next reading, which errs towards the past. |

The tests compare restored rings with a model of the data at five revisions, after the follower has lost its node, met a paused one,
been killed, and taken a second full backup while it went on. That is some tens of megabytes. Following has not been measured at peak,
nor a restore through a day of changes.
