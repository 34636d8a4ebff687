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

## The simulator's processor time

The simulator's tests take about four fifths of CI's processor time. Its profile is flat, so I tried the compiler's settings on twelve seeds. These are single runs on a crowded machine, in seconds of CPU:

| setting | twelve seeds | the build |
|---|--:|--:|
| as it was | 20.8 | 752 |
| 16 code units | 21.1 | 759 |
| that, thin LTO and level 3 | 20.0 | 725 |
| 16 code units, and no debug assertions | 17.4 | 702 |

I had expected most from LTO, since the profile showed small functions that were not inlined. The gain came instead from the standard library's checks of its own unsafe code, which debug assertions turn on. They are now off in the four crates that have no unsafe code and take the time. Checks for overflow stay, and the protocol's two `debug_assert!`s became assertions that the tests still run.

The stories also used the system's allocator, because only the simulator's binary named another. With both changes, `a_straggling_vote_changes_neither_the_outcome_nor_the_timestamp` went from 152 to 99 s of CPU, in one run each on a crowded machine.

Fat LTO and the single code unit moved to the profile `packaged`, and a release build has thin LTO. What fat LTO gains at run time has still not been measured.
