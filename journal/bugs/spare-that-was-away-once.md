# One absence of a spare left a site with a majority

**Who found it.** It was a known cost of [the fix for stuck seats](stuck-seats-and-timeouts.md).

**How it showed.** After a group had been short for 35 s, one site kept three of five seats for two minutes, although a sound spare ran at another.

**The cause.** Such a group shuns every node that has been out of reach within two minutes. One absence, such as a reboot, was enough.

**The fix.** That takes two absences. After one, the node only has to answer six probes in a row.

**The test.** `a_spare_that_was_away_once_soon_ends_a_sites_majority`.

**The cost.** A spare that begins to flap may get the seat once more before it is shunned.
