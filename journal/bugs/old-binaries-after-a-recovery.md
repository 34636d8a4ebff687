# Nodes that were out served on, because they had the old binary

A model testing the upgrade from disk format 10 at 363cd6d6 found this. Three members had missed the upgrade. The command advised stopping them, and recovered. Started again, they served stale reads and acknowledged a put.

They speak no wire version that the ring does, so they cannot hear of its era, and no change to this release can reach them. The command now says to upgrade them, which loses nothing, or else to empty their folders.
After a recovery, status warns that nodes of another release may be serving old data. That is advice and no cure.

The test is `warns_that_nodes_of_another_release_may_have_missed_a_recovery`.

## Why this release cannot cure it

The three were only stopped, so their boot tokens vouch for them, and they serve without an answer from anybody else. Whatever the ring withholds therefore changes nothing. It would have to say something that stops them, and these ways were weighed.

| way | why it fails |
|---|---|
| Tell the era in the greeting, which all releases share | The old code reads only the versions there, and hangs up. |
| Speak the old wire version to them | The release of disk format 10 has no eras. Only a forged view or a forged twin would stop it, and each old codec would have to stay for ever. |
| Revoke their certificates | They check each other against their own lists. |
| Refuse the recovery once an old node has been seen | The machines may really be dead, so it needs a flag, and is then the present warning. |

They are a former ring that is cut off, which no protocol can tell from a power cut. `nodes_that_are_out_stop_although_they_understand_no_packet_of_the_ring` shows that, and is expected to fail.
