# A follower merged full backups that nothing could read

**Who found it.** A model testing backups at 363cd6d6.

**How it showed.** Beside a listing whose new keys come first, every full backup of a follower's folder became unreadable, and `--keep` deleted the last good one. The command gave no warning.

**The cause.** A merge divided a page only at a change with 2 MiB before it, so a page that changed only near its front grew without bound. Readers refused records over 64 MiB, and no writer did. `--keep` went by the files' first records.

**The fix.**
- A page is divided wherever it reaches 2 MiB. One over 8 MiB is divided even if nothing in it has changed.
- No record over 64 MiB is written, packed or not.
- Readers take the longer pages that exist. A damaged length must still not cost gigabytes, so a longer frame is read on only if it begins as a page whose tally accounts for it. Simply reading as far as the length says would have let one flipped bit in a large file take 2 GiB.
- The full backup that is to become the oldest is read and unpacked before anything is deleted.

**The tests** are `a_merge_divides_a_page_after_its_last_change_too`, `a_page_that_an_earlier_release_has_let_grow_is_read_and_divided`,
`an_overlong_page_is_never_written_but_one_of_an_earlier_release_is_read` and `nothing_is_deleted_in_favour_of_a_full_backup_that_cannot_be_unpacked`.

**The cost.** With `--keep`, one more full backup is read after each merge. An overgrown page needs about twice its size in memory, once. A forged file with right checksums can make a command unpack 4 GiB.
