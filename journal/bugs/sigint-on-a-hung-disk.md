# SIGINT did not end a node whose disk hung or had no room

**Found** by a model that read the journal for admitted faults at 363cd6d6.

**Cause.** A stopping node syncs its log and waits for its checkpoint. Its own thread, which takes the signal, may be waiting for the disk too.

**Fix.** Another thread ends the process ten seconds after the signal. That is as safe as `kill -9`. One second would be closer to the promise, but would cut a busy node's last checkpoint short, and leave its newest files without parity.

**Test.** `sigint_ends_a_node_whose_disk_hangs`.

## Ten seconds were not the one that is promised

That thread now logs the stop after 0.7 s, and ends the process after 0.9 s. A checkpoint had meanwhile been [cut short anyway](sigint-and-checkpoints.md). The cost is that a starved node may stop without its last sync, which holds nothing that was promised.
Neither this test nor `an_interrupted_node_does_not_wait_for_a_checkpoint` had looked at the time. Both now allow five seconds.
