# Nodes that were out served on, because they had the old binary

A model testing the upgrade from disk format 10 at 363cd6d6 found this. Three members had missed the upgrade. The command advised stopping them, and recovered. Started again, they served stale reads and acknowledged a put.

They speak no wire version that the ring does, so they cannot hear of its era, and no change to this release can reach them. The command now says to upgrade them, which loses nothing, or else to empty their folders.
After a recovery, status warns that nodes of another release may be serving old data. That is advice and no cure.

The test is `warns_that_nodes_of_another_release_may_have_missed_a_recovery`.
