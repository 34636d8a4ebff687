# One harness for real processes

**The problem.** There were two fault runs on real processes, the drill and the audit. About 20 of the drill's 25 faults were also among the audit's 36, with separate clients, records and reports. CI ran the drill and never the audit, so the audit could rot unseen. The tests of `crates/torc` had a third launcher, and the drill's own tests a fourth.

**How it was found.** By reading both side by side.

## The options

1. **Keep both, and run both in CI.** Every new fault would be written twice, or be missing from one.
2. **Port the faults, and delete the drill's clients.** This is the smallest result, and it was the plan. But the audit's judge turned out to be weaker. It knows only compares of one key's revisions for equality, and no transaction that reads what it has written. It accepts any cancellation of a watch that names a compacted revision, and it never demanded that the last leases end.
3. **Port the faults, and run the checker's workload beside the audit's own.** This was chosen. About 850 lines of the drill's clients live on in `testing/audit/src/load/checked`, on the audit's connections and clock and in its record. Two judges that share no code now see every fault. A run of nine nodes takes about 1.4 cores.

## Where each part of the drill went

| drill | audit |
|---|---|
| `coordinator`: killed in mid-commit, every contended key free within 10 s | `coordinator` |
| `kill`, `restart` (SIGINT without `safe-to-stop`), with short and long outages | `crash`, `interrupt` |
| `pause` | `pause`, now from 0.1 to 15 s |
| `leave`, `join`, `replace` | `shrink`, `join`, `replace` |
| `wipe`, `blackout`, `full-disk` | `wipe`, `blackout`, `failing-disk` |
| `rollback`, with no partition | `old-disks` |
| `garble`, `garble-all` | the same |
| `partition-site`, `-halves`, `-one-way` | `lost-site`, `halves`, `unheard` |
| `twin`, with its last words | `twin-beside`; every twin's last words are now checked |
| `twin-dies`, `twin-stays` | the same |
| `revival`, `revival-cut-off` | the same. `former-group` only kills its members, so it is no substitute |
| `crash-loop`, with its ballast and what status says | the same |
| `clock-jump`, `clock-at-restart`, `clock-at-join`, with status, metrics and log | the same |
| writers aimed at the victims' segments | `load/aim.rs`, in all of the faults above |
| `--require`, and the least counts of long runs | the same |
| `--endpoints`, with TLS, a fresh prefix and the gaps between commits | the same, in `onlooker.rs` |
| up to 1,000 nodes, `--replace-percent`, `--replicas` 3 or 7, rings without a spare | the same, for all of the faults above |
| `--clients`, `--rate`, `--keys`, `--clock-spread-ms`, `--faults` with no value | the same |
| `--once`, in the order given | the same; the audit's used to shuffle |
| every kind of operation succeeds after each fault, within 90 s | the same; the audit's patience was 120 s |
| the checker on keys, watches and leases; early cancellations; leases that end; the last read | `load/checked`, `judge/checked.rs` |
| Ctrl-C still judges the record; the table of events; a missing binary is named first | the same |

Two things differ on purpose. The drill's tests left out the partitions, without a word, where they could not make a namespace. The audit's tests fail there. And the key that twins and revivals try to lose lay among the cells, where another client's delete could hide a stale answer. It now lies where nobody deletes it.

## The calm was not always calm

One of the first seven runs broke promise 45 before any fault had struck: three leases ended four to six seconds late. The record showed that no write had been answered for 1.7 s while reads went on, on a machine that was compiling on all cores. After an outage every lease gets its time again, so the lateness was right, and the audit's assumption of a healthy ring was wrong. That the shared disk had stalled is likely, but was not measured.

Excusing any gap between writes would hide a ring that stalls by itself. So the audit now syncs a file of its own during the calm, and leaves out only the stretches in which that took over half a second.

## Full links, full disks and flipped bits

- **Links.** Readers at three nodes fetch values of which their node has no copy. The capacity is measured first with patient readers, and then three times as much is offered. The first try had links of 25 Mbit/s. The audit's other clients filled those by themselves, so the readers got 14 to 19 of a possible 95 reads a second, and the verdict said little about the rush. The links now have 100 Mbit/s, and the readers must get a third of them beforehand. The second try was passed by the old binary, with 101% of the capacity on time. Concurrent reads of one key probably shared an answer, which bounds what is in flight. Each read now names a revision of its own, and the old binary serves 21% on time, has 13 live nodes evicted, and is at 61% afterwards (one run).
- **Disks.** A limit on file size gives `EFBIG`, which no full disk does, so that fault is now called `failing-disk`. The new ones move each folder onto a small tmpfs.
- **Bits.** The older fault `damage` flips bits at random on one node, and mostly hits data that nobody reads again. Values are noise, so the new faults search the files for a piece of a known value, and then read it through the damaged node.
