# Kubernetes' controllers missed restored objects

**Who found it.** A model that followed the manual with real Kubernetes at 3df282f5.

**How it showed.** 2,000 ReplicaSets were put back with `torc restore --overwrite`. The controller manager made pods for as few as 668 of them, and went on with later ones.

**The cause.** A restore writes a whole batch at one revision. The apiserver hangs up on a watcher that falls behind in such a burst, and the watcher resumes after the revision of its last event, which skips the rest of the batch.

**The fix.** A restore or an import ends by writing a hidden row for its range, and each node cancels the watches of that range as compacted. The apiserver then lists again, and refuses its own watchers' older revisions, so they list too. A following backup does not use etcd's watches, and records the restore like any other writes.

**Wrong guesses.** I first thought that a compaction would do. It stops only new watches, and the apiserver's own watch has missed nothing. One transaction for each key would need no cancellation, but gives up bulk files.

**What is left.** The row comes after the data, through another feed. A watch that is told of a later revision and breaks in the moment before its node hears of the row resumes without being cancelled. An interrupted restore cancels nothing until it has been repeated.

**The test** is `a_restore_cancels_the_watches_of_its_keys_and_no_others`.
