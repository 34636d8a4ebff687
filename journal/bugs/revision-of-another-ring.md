# A revision outlived the ring that gave it out

**Who found it.** A model that tried other stores' public bugs on torc at 3df282f5.

**How it showed.** A backup was restored into a new ring, which took over the old ring's addresses. `etcdctl watch` resumed from its last revision, was not cancelled, and kept keys that the new ring lacked. A scan got an empty next page, and ended without an error.

**The cause.** Revisions are timestamps, so another ring's look like one's own. A new ring claimed to have been empty since 1970, and a restore left no mark.

**The fix** has two parts, neither of which changes a packet or a record.

1. A restore or an import ends with `POST /restored`, which writes a hidden row for its range. Nodes that have watches follow those rows, and cancel each watch of the range that began earlier. [Kubernetes needs that too](restore-hides-objects.md).
2. If the ring has no keys outside that range, and the backup is not its own, the same call compacts the ring. That covers reads in a ring that was founded in advance. A following backup holds its revision, which outranks the compaction.

**What was not chosen.** A compaction at the founding would make a new ring refuse `revision: -1` in a `Txn`, as etcd does only after a compaction. A compaction after every import would break the paged reads of all other prefixes.

**The cost.** A node with watches has one more feed.

**What is left.** Until the restore has ended, a new ring still answers for revisions from before its founding. Founding it with the origin `Refounder` mends that, but plays all seeds anew, and three stories then exceed their bounds. It is in b37294e4, which the next commit reverts. They were `a_busy_key_is_written_on_slow_disks_through_gateways`, `a_learner_soon_gives_up_sources_that_vanish` and `a_bulk_load_lies_evenly_and_stays_so_while_machines_are_replaced`, before the changes to repairs and to stuck calls. If the old ring's time was ahead of the new one's, a client's revision can lie after the restore, and its watch then waits for that revision. If a backup is already following the new ring, its hold keeps the last minutes readable, so only watches are cancelled there.

**The tests** are `a_ring_that_was_founded_in_advance_has_none_from_before_it_is_filled`, and `a_ring_has_no_history_from_before_its_founding`, which is expected to fail.

**The first fix harmed rings in use,** as a model testing it showed. It looked only for keys outside the restored range, and did so at the end, so a `--missing-only` compacted a live ring, and an import waited five minutes for an unrelated dead range. The ring must now be empty before the first write, and an import of a file into any other ring ends nothing (`an_import_into_a_ring_that_is_in_use_leaves_its_history_and_its_watches`). A restore that is killed and repeated therefore no longer compacts. A restore still cancels the watches of its whole range even if it has written nothing, and needs the ring's first range to do so.
