# Several checkpoints within one turn

**How it showed.** While a replica applied a `DeleteRange` of 200,000 articles, its thread served nobody for 2 s, or for 4 s where five nodes shared three cores. Only 0.8 s of that was its
own work. For 1.2 to 2.3 s it slept.

**The cause.** A commit is applied in one turn, and this one fills about eight files of the WAL, by the memory of its changes. A writer who is 64 MiB ahead syncs for itself, and a sync that ends a file
waits for the checkpoint of the one before.

**The fix.** The writer's own sync leaves a full file open while a checkpoint is under way, up to four times the usual weight. The disk thread's next sync ends it. The test is
`a_writer_of_many_rows_waits_for_a_checkpoint_only_once_the_next_file_is_far_too_heavy`, in `crates/storage/src/disk.rs`. With cores to spare, the turn now takes 1 to 1.5 s, also for 270,000 keys.
Where five nodes share three cores it still takes up to 3.5 s, of which about a second is the thread's own work.

**The cost.** A checkpoint after such a commit is larger. The highest peak of a node rose from 845 to 969 MiB, and was 1,104 MiB at the coordinator of 270,000 keys.
