# Deleting a range took a write for each key

`torc delete-range` needed 133 s and 400 s of the nodes' CPU for 733 MB, and wrote 7.2 GB. That would be 83 hours for 1.5 TB. It counted first even with `--yes`, which was 27% of its time.

## Options

Only the last was built.

| option | why not |
|---|---|
| A view that says "this segment is empty" | It changes the rules of views, needs a split for part of a segment, and has no revision for watches. |
| Lock the range, and let each replica write a tombstone for each of its keys | Still four rows a key. And no replica need have all the keys, so one that only the others have would survive. |
| Lock a range only at replicas that have resolved it | Thin members and inherited intents break that again. |
| An ordinary transaction with a lock on the range, which commits a range tombstone | |

## What was built

- **Reads.** A wrapper of the store shows each hidden version as an ordinary tombstone, so pages, counts, digests and the check of reads did not change. A node without range tombstones pays one comparison.
- **Pages.** One replica may have only the key, and the other only the drop. So a page names its unresolved range tombstones, and the others raise its bound on omitted tombstones.
- **Scans** hop over the range, because a drop is noted as a run of tombstones. Garbage collection uses the same run, and so reads no row.
- **Watches** read the keys just before the drop. A union of what each replica finds under the tombstone would miss keys, and invent deletions. A topic can ask for the range instead.
- **Leases.** To delete attachments, a drop would have to lock those of all leases. They stay until their lease ends, and whoever lists them checks the keys.

## Figures

12 nodes at three sites, links of 100 Mbit/s, 733 MB in 896,698 keys and 21 segments, on four cores of a crowded machine. One run; the old figures are from an earlier one.

| | before | after |
|---|--:|--:|
| delete | 133 s | 0.6 s |
| the nodes' CPU for it | 400 s | 0.3 s |
| written | 7.2 GB | 1 MB |
| count, now by the replicas and 16 segments at once | 36 s | 1.5 s |

With 30 s of history the nodes held nothing after 46 s, and 8 segments were left after 123 s.

## Wrong guesses

- **A late copy.** The first guard refused a drop only if another had committed since. But the only copy of a call can arrive after the command was killed. Now any write since the named revision refuses it, which the change index tells. A range in use is halved, down to 256 keys, and those go one by one as before.
- **Rows first went with their tombstone**, which waits for every member. A full member cannot catch up, so a full ring would never have got its room back. They now go with the history. A page must then mention the tombstone although it hides no row, which the model shows.
- **A key that is made again** has its hidden version in the history, filed under the later write. That outlasts the range tombstone, so garbage collection has to delete it.
- **The files did not shrink.** An idle store checkpoints only after much writing, and a drop writes almost nothing. A deletion of a range now counts as much.
- **The checker** took a read that shares a drop's revision to come before it, if the key had been absent already. That made two false alarms in 2,000 seeds, and the reference store showed the same.

## Limits

A watcher gets a segment's deletions as one revision, and is cancelled as compacted beyond about 400,000 keys. A copy still carries the hidden rows, and a quota counts them, until the history has expired.

## Found by a second reading, and on three processes

- **The tables still did not shrink.** 160 s after a drop of 199 MiB with 10 s of history, a node's files of values were gone, but its tables had all of their 106 MiB. RocksDB is set to compact after long runs of single deletions, and a range counts as none. An idle store now compacts once deleted ranges take a quarter of its tables. A busy one does not, since its writes bring compactions anyway, and every seat that moves deletes a range too. The count is not kept across a restart.
- **Tombstones had no bound** unless they overlapped, and one chunk of anti-entropy carries all of a segment's. With the longest keys, 8,200 would exceed the largest packet. A segment now takes 1,024. A further drop is refused as if the range had changed, and not for lack of room, so the command goes on key by key.
- **Watchers** got all 300,000 deletions of one drop, also with `prev_kv`, and were cancelled as compacted by one of 600,000. The old command never did that, so `--in-batches` keeps its way.
- **A restore right after a drop is slow,** and stays so: 125 MiB took 82 s against 8 s into a range without rows (five processes, a crowded machine). The hidden rows make replicas store each file row by row. They used little of the processor, so it is probably the pacing that holds it back.
