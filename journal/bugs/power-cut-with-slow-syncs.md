# A power cut with very slow syncs

**How it showed.** Nine real processes under load lost power together with 200 commits in flight. With syncs of 500 ms, the keys of those commits could not be read for 12.6 and 14.0 s,
counted from when all nodes listened again. `torc-lab audit --seed 17 --duration 4m --faults orphans-in-blackout` showed this from about 350 ms on.

**The causes.** Too many syncs came one after another. A busy disk is always in the middle of one, so each step that waits for the disk waits for up to two.

- **The store's start took a third of the time.** It checkpointed the old WAL files before the node did anything, which made 31 syncs in a row.
- **A witness kept every answer back** until the last milestone of any node was synced. The two seconds for objections began only then.
- **A source's status waited for the sync of the new view**, so every catch-up began a second late.
- **A repeated promise was written again**, and the next phase then waited behind that sync.
- **Splits began as soon as a group voted again**, and each made the recoveries at its anchor start over.

**The fixes.**

- A restart writes the old files into RocksDB's memory, and [the flush runs while the node serves](../../docs/design/storage.md). The old files stay until it is over. That left eight syncs as a rule, and two more for each file with large values.
  Five are RocksDB's own, one is for the last old file, and two create the new one. The data folder is synced only for a new store, and the sync point is cleared only if it may be untrue.
- A witness waits only for the asker's own row. If a node that has just started brings a later milestone of the same run, the witness first answers with the one that it had. That is true, and is no objection. The node goes on
  telling until the second answer says that the milestone is synced. The model `witness` has that step.
- A member that has restarted, and has not caught up yet, gives its status at once. All that it voted for was synced at its start. The seal needs no sync either: a crash ends the run, and no earlier view seats a later run.
  The model `handover` lets such a source lose the view, in `a_source_that_has_restarted_need_not_sync_its_view`.
- A repeat writes nothing, and its reply still waits for the first write. Each phase of a change of view has its own three seconds.
- For its first eight seconds, a node that has restarted proposes no split, merge or move for balance. Repairs do not wait.

In the simulator's ring of nine, with syncs of 900 ms, the last lock now goes after 8.4 s, where it took 11.8 s. On real processes with syncs of 500 ms, the audit read the keys after 6.2 to 7.8 s in four cuts. The command above
made 25 cuts, with syncs of 61 to 494 ms. The slowest took 8.8 s, beside a build on the same cores, and the next 6.4 s.

**What is left.** The delay in those trials applies to `fdatasync` and the WAL's writes. If `fsync` is as slow, [the store's start](syncs-of-a-start.md) takes some three seconds, during which the node does not run yet.
A split that was accepted just before the cut has to be completed first, which adds two seconds.

**The tests.** `fifty_edits_are_resolved_in_time_after_a_power_cut_with_syncs_of_900_ms` and `splits_wait_for_the_recoveries_after_a_power_cut` are in `testing/sim/tests/coordinator_crash/duels.rs`.
`a_restart_serves_before_the_engine_has_been_flushed` is in `crates/storage/tests/slow_start`.

**The cost.** A node that crashes again during that flush has one more file to replay, up to four. A restart's checkpoint flushes what has expired together with the new rows, which can cause one wider compaction.
Balancing pauses for eight seconds after a restart.

**A trial.** A restart that moves large values, and serves a write meanwhile, was cut short at each of its 71 writes, with that write garbled. The next restart was cut short at each of its own.
In those 5,071 pairs no store was set aside and no synced row was lost.

**A latecomer.** With syncs of 900 ms, 4 seeds in 600 still took 10.1 or 10.2 s. A node that had inherited an intent began its recovery a second after the others, with an old view of the managers. Its first attempt was turned away at once,
so its second had a higher round, and outbid a recovery whose promises were just being synced. An attempt that fails in this way within one commit timeout of the start is now repeated in the same round. Any ballot is safe as long as no two are equal,
and each still has its own serial number. Of 800 seeds none now takes more than 8.45 s. With syncs of 500 ms, the worst of 200 went from 6.4 to 5.65 s.
The test is `a_latecomer_with_an_old_view_does_not_outbid_a_recovery_that_is_under_way`.
