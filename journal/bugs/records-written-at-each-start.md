# Each start wrote all transaction records again, and used up the log's reserve

**Found** by a model testing full disks at 817c0207.

**How it showed.** Another program kept the disks full, and two of five nodes were down. Deletes stopped after 581, as they should once only the files for reads are left. But each restart then took
about half of a kept file, and after 28 restarts no read was served, against promise 71.

**Cause.** No transaction record is collected while a member is away. A catch-up takes over all the records of each source, and wrote every one of them, although the node already had nearly all. That was
150 bytes for each delete since the others had gone, at every start.

**Fix.** A record that the store has in memory, byte for byte, is not written again. One that is only on the disk is written once, so the check never waits for a read.

**Test.** `a_restart_does_not_write_the_transaction_records_again`. A restart after 500 writes wrote 78 KB, and now writes 9. On real processes the same case took 1,816 deletes, and served reads
through all of its 88 restarts. Another ring took 2,500 deletes, and had one or two of its eight files left after 311 restarts.

**Cost.** One lookup for each inherited record.

## What cannot be mended

A start must sync its new run and a new view before it votes, and packing cannot make those smaller than some hundred bytes. So a reserve to which nothing ever returns lasts for only so many starts: about a hundred for each of the smallest files.
`the_smallest_kept_file_takes_a_day_of_restarts` is expected to fail. It restarts no node, and only packs the rows that so many starts would write, so a fix in the protocol would have to change it.
