# SIGINT did not end a node whose disk hung or had no room

**Found** by a model that read the journal for admitted faults at 363cd6d6.

**Cause.** A stopping node syncs its log and waits for its checkpoint. Its own thread, which takes the signal, may be waiting for the disk too.

**Fix.** Another thread ends the process ten seconds after the signal. That is as safe as `kill -9`. One second would be closer to the promise, but would cut a busy node's last checkpoint short, and leave its newest files without parity.

**Test.** `sigint_ends_a_node_whose_disk_hangs`.
