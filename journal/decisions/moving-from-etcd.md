# Moving from etcd while it serves

**The problem.** At 5a8072a8 `torc import --from` copied one revision, so etcd's clients had to stop for the whole copy. It could not copy leases. With them made permanent, a dead apiserver's address stayed in the Service `kubernetes` for good.
It could not log in, and called a snapshot "not UTF-8 text".

**What was chosen.** The command copies one revision, and then goes in rounds. A round asks etcd for its present revision, reads a watch up to there, and writes the last value of each changed key with the restore's guarded, named writes.
Nothing in `protocol` changed. Of the options below, only those with a figure or a test were built. The others were rejected by reasoning.

| question | chosen | rejected |
|---|---|---|
| How does it know that it has everything? | It watches all keys, so each revision has an event, and a skipped revision is an error. The price is that `--prefix` needs a user who may read all keys. | Notices of progress. In etcd 3.4 they may overtake events. |
| Where does a watch resume? | At the last revision that it has, whose events it skips. | At the next. etcd accepts a watch from the very revision of a compaction, but may have dropped its deletions. |
| Does it keep etcd's transactions whole? | No. Nobody reads the ring yet, and batches of 256 keys go side by side. | One transaction for each revision. At 50 ms a commit, that is 20 revisions a second. |
| Blind writes? | No. A write first takes its key for absent, and is repeated with the revision that it finds. | Blind writes would save a round trip, but one that arrives late could undo the next round. |
| When do keys get their leases? | At once, and the command renews the copies. | At the switch. It would then take as long as a copy of all events, and `kill -9` would leave locks that never expire. |
| What if it falls behind a compaction, or a copy of a lease expires? | It compares all keys again, with the same code as `--overwrite`. | Remembering each lease's keys, which mends only the second case. |
| When is it done? | After the signal, once etcd has had no put for a second. | At the signal. Somebody who had forgotten a client would be told that all is well. |

**A wrong first version.** It wrote the keys of locks like any others. All waiters of a lock then got one `create_revision`, and etcd's recipe gives the lock to whoever sees no older key, so to all of them.
`a_lock_keeps_its_holder_and_the_order_of_its_waiters` showed it. New keys of that form are now written in turn, with one transaction for each place in the longest queue.
Doing all of that at the switch was tried first. It is simpler, but registries of services name their keys in the same way, and thousands of those would be minutes of downtime.

**A second mistake.** The command revoked only the leases that it had granted itself, to spare those of an earlier import of another prefix. A model testing moves at 3f578a9e killed it, ran it again, and found a lease alive in the ring that etcd had revoked.
Now a lease is revoked unless it has keys outside the chosen range, and `--overwrite` first takes charge of the leases that it finds.

**Figures.** One run each, with three members of etcd 3.4.23 and five nodes on three cores of a busy machine. etcd had 60,000 keys of 500 bytes, of which 9,000 had one of 3,000 leases, and took about 1,400 puts a second.
Each member was then paused for 12 s in turn, and one was killed. Both runs ended with every key, value and lease equal.

| leased keys are written | their copy | the usual lag | the lag while a member was paused | from the signal to the exit |
|---|--:|--:|--:|--:|
| page by page | 33 s | 0.5 s | 12 s | 2.1 s |
| 32 MiB of pages at a time, as now | 5 s | 0.1 s | 13 s | 1.7 s |

Only the first column can be due to that change. The others show how much the machine varied.

**Left as it is.** The first copy reads one revision twice, and fails if etcd compacts that meanwhile. Kubernetes does so after five to ten minutes, unless told otherwise.

## One cut-off node ended the import

A model testing the import at `fe7193ef` cut one of six nodes off from its peers, while etcd's clients took new leases. The command exited with 1 in three runs of three, and lost nothing. It granted its copies by the call that a restore uses for a lease that it can do without, which gives up at the first refusal. It now waits and asks another node, as it does for puts. `leases_are_copied_although_a_node_that_still_answers_is_cut_off_as_root` shows it.

## Two imports spared a lease for each other

A second model, at `33e1484b`, repeated two killed imports of different prefixes at the same time. Each spared a revoked lease because it still had the other's keys, so it stayed without any. For a few commits, an import revoked those that it had spared if they had no keys at its end. A second reader saw that this would also end the session of a client that had already moved, and happened to hold no lock just then. That is worse than an empty lease that expires, so it was taken out. It was [fixed in another way](../bugs/import-left-revoked-leases.md) after 0.2.0.
