# A load without a bound

**Where it was found.** In commit `fd46961`.

**How it showed.** With 700 values of 4 MiB stored, one `DeleteRange` of them, or one transaction that counted them, took most replicas past 2 GiB.

**The cause.** A dry run lists up to 1,024 missing rows and cannot know their sizes. A load read them all into memory, 16 loads ran at once, and any
number of finished ones could wait for the driver.

**The fix.** A load ends after 8 MiB, and keeps its place among the 16 until the driver has taken its rows. All loads together so hold less than 200 MiB.
The tests are `a_load_of_many_large_values_ends_early` and `few_results_wait_for_a_busy_driver`, in `crates/node/src/driver/loads.rs`.

**The cost.** A request whose rows do not fit into six loads reads the rest on the node's thread.
