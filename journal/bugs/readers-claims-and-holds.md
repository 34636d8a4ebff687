# A reader could claim a backup, and hold history for ever

**Who found it.** A model reading the code at 363cd6d6.

**How it showed.** A read-only certificate could post `/backed-up`, and so silence `TorcBackupIsOld`. One for a single prefix could renew a hold without end, so that every disk grew.

**The cause.** Whoever could read keys could make all of a backup's calls.

**The fix.** Only a certificate that may write all keys can report a backup, or hold a revision that is over a day old. It could do worse anyway. Other certificates still make backups, with a warning that they are not counted. A follower's hold moves on, so it is not limited.
Checking the claim against the pages that were served would prove nothing, since a reader can throw them away.

**The test** is `a_reader_can_neither_claim_a_backup_nor_hold_a_revision_for_days`.

**The cost.** A machine whose backups are to count for the alert needs a stronger certificate. A role for backups would avoid that, but is a feature. A reader's full backup fails after a day.
