# A faster CI

**The problem.** CI took 23 to 28 minutes on 32 cores. Cargo ran 83 test binaries one after another, each waiting for its slowest test, and the seeds grew with the number of cores.

**What changed.**
- The 64 binaries of integration tests became ten. The files stayed where they were, and became modules.
- cargo-nextest runs each test as a process, the longest first. Each gets a network namespace with only a loopback interface. That was simpler than an address for each test, since `torc up` and the clients under test bind 127.0.0.1.
- RocksDB is built once for each compiler and set of features, outside the checkout.
- The lints run beside the tests, in a folder of their own.
- The two large tests of seeds run 400 each, where 32 cores ran 2,560. That is fewer on purpose, and `scripts/soak` runs 10,000 fresh ones.

**Wrong guesses.** `nice` was expected to keep the simulator out of the way of real processes. On a machine that was crowded anyway, seven of ten audits then failed promises of time, and three of them passed again when given two cores each.
The simulator and the lints now run in the idle class, and at most four audits run at once. Whether `nice` would have done on a quiet machine was not tried.

Several tests still use `rayon` on all cores, so a test with one thread gets a small share while they run, and ends last.
