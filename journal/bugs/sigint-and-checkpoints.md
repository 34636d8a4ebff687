# SIGINT waited for a whole checkpoint

A model testing the core at 9c0982de found it. With syncs of 30 ms a stop took 3 to 4 s, where one is promised. To close the store meant waiting for the checkpoint in hand, for its parity, and for the scrubber's step.

The node now syncs its log, gives the store a quarter of a second to close, and ends without running exit handlers, which would make RocksDB abort. To the store that is a crash, so the next start repeats the checkpoint.
That is the cost, and the newest tables may have no parity until then. `an_interrupted_node_does_not_wait_for_a_checkpoint` shows it, with a checkpoint that never ends.
