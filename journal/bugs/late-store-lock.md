# A second process could touch a running node's log

This is one of [several bugs](syncs-of-a-start.md#later-bugs) that came to light one after another, and it builds on the entries before it.

RocksDB's lock is the second guard where `flock` is not honoured, and to open RocksDB for reading does not take it. So at first this fix let a second process begin a WAL file in a running node's store
before it was refused, and that store was set aside at its next start. A start now takes that lock itself before it reads anything, which costs no sync.
The test is `without_flock_a_second_process_is_still_refused_before_it_touches_the_wal`.
