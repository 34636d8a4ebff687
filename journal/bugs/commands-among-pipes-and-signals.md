# Five faults of the commands among pipes, signals and encodings

**Who found them.** A model testing backups at 363cd6d6.

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| UTF-16 with a lone surrogate made two keys one. | The decoder put U+FFFD in its place. | It decodes without replacement, and the line is refused. | `a_lone_surrogate_is_refused_with_its_line` |
| `torc dump` into `head`, or Ctrl-C in a dry run, left the sorted changes in `TMPDIR`. | Only a destructor removed them, on a thread that nobody awaited, and signals were caught only during writes. | Such folders are listed, and removed when the command ends. Signals have a thread of their own, which does the same. | `neither_a_closed_pipe_nor_a_signal_leaves_the_sorted_changes_behind` |
| `torc import -` also took the lines that the shell had skipped. | It read from offset 0, and so did a restore. | Both begin where the file stands. | `the_standard_input_is_read_from_where_it_stands` |
| A backup into a named pipe ignored SIGTERM until a reader came. | It caught signals before it opened the pipe. | It opens the pipe first. | `a_backup_that_waits_for_the_reader_of_its_pipe_can_be_stopped` |
| `--check --part` called a piped backup empty. | It read the pipe twice without a copy. | It keeps a copy. | `a_part_of_a_piped_backup_can_be_checked` |

**The cost.** The last needs room in `TMPDIR`. `kill -9` still leaves the sorted changes behind.

The test of the closed pipe then failed now and then: `torc dump` exited while its reading thread was still inside RocksDB, which aborted. A command now lets such threads close their stores first.
