# Commands aborted when their output went to `head`

**Who found it.** A model following the manual at 3df282f5.

**How it showed.** Six commands printed "failed printing to stdout: Broken pipe", and ended with code 134.

**The cause.** Rust's `println!` panics on a closed pipe.

**The fix.** The whole binary uses the macros of `anstream`, which was already among its dependencies, and which ignore that error. So a command finishes its work, and its exit code stays true. Dying of SIGPIPE would have stopped a restore halfway because of a line of progress.

**The cost.** A dry run goes on to its end although nobody reads its list.

**The test** is `a_command_finishes_its_work_although_the_reader_of_its_output_has_gone`.
