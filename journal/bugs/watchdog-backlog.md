# Many orphans were recovered too slowly

**Where it was found.** In commit `fd46961`.

**How it showed.** A coordinator died with 1,000 transactions of 60 keys in flight. Their keys stayed locked for 23 s in the simulator, and for
more than a minute on real processes.

**The causes.** The watchdog started recoveries for 128 *intents* in a round, and a wide transaction has dozens on each node. Also, every
segment's closed timestamp, and the end of each round of anti-entropy, walked over all the node's intents. That slowed the very turns that did the recovering.

**The fix.** The watchdog counts transactions, and starts up to 2,048 in a round. The closed timestamp comes from the write locks in the segment's
own range, which are indexed by key, and anti-entropy looks up only the intents that have expired.

**The tests.** `coordinator_crash/crowds.rs` has that story, and one with 8,192 orphans and syncs of 500 ms. The walk shows only in how long they take to run, which no test asserts.
`replica/closed_ts_tests.rs` compares the closed timestamp with a walk over the intents that write. Those that only read no longer hold it back, since they bring no version.

**The cost.** A turn in which the watchdog finds thousands of orphans is longer.
