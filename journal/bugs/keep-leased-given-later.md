# A follower that was given `--keep-leased` later still left those keys out

**Who found it.** A model testing backups at 363cd6d6.

**How it showed.** Two full backups after a restart with the flag, the folder had none of the ring's 100 leased keys.

**The cause.** Later full backups are merged from the folder, which did not say whether it had such keys.

**The fix.** The file `keeps-leased` says so, and a follower with the other setting is refused, as with a plain folder. Changing over within a folder was rejected: until the next full backup is whole, moments would have some leased keys and not others.
A folder without the note goes on without a gap, and gets a full backup from the ring at once, from which all later ones are merged.

**The test** is `a_follower_that_is_to_keep_leased_keys_merges_no_backup_that_lacks_them`.

**The cost.** One full backup from the ring after the upgrade, and a new folder for whoever changes the flag.
