# A log that had lost its end passed for a sound one

**Found** by a model reading the journal, and shown by one testing storage at 363cd6d6.

**How it showed.** Three nodes acknowledged a write while two were down. They were killed, and their newest WAL files were cut back by a few blocks. After the start of all five, a read gave the old value, and nothing was logged.

**Cause.** The sync point proved that synced frames were missing. The store excused that if the file was too short, as it is in a copy of a running node's folder, and then erased the proof. The protocol took the disk for one that had merely been rebooted.

**Fix.** The store logs it, and keeps a note until the protocol has durably disowned the disk's earlier runs, as it does when a witness objects. A minority of such disks catches up as before. A majority waits for `torc recover --overrule-witnesses`.
To set such a store aside would have been less code, but a recovery could then not use a copy that was taken while its node ran.

**Tests.** `every_start_is_told_of_a_wal_that_has_lost_its_end_until_one_has_taken_note`, and `members_whose_logs_have_lost_an_acknowledged_write_answer_only_after_a_recovery` on real processes.

**Cost.** A ring that is restored from copies of its running nodes may now need that command, where it used to start silently without the last writes. Status then says that witnesses object, although the disks themselves do.
