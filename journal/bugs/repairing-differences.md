# Replicas that had missed a bulk file could not be put right

**Found** by the models that showed [the nested files](nested-files.md) and [the race in the store](half-ingested-file.md) at 363cd6d6.

**How it showed.** `torc verify` named the keys, and the manual said to have the odd node leave and join again. But a newcomer may copy the very replica that has the gap, and each member may lack other keys.

**Fix.** `torc verify --repair`. Where a page's digests differ, the node gathers that page's rows from all members, as of the compared revision, and gives each the newest versions. A member stores them only while that revision is readable.
It then still has every later tombstone, so no later write or deletion is undone. Revisions, versions and leases stay as they were.

To have the command put the values again was rejected. The guard of such a put is evaluated by replicas that disagree, and cannot tell a gap from a deletion that has just happened.

**Test.** `verify_finds_and_repairs_the_bulk_files_that_replicas_of_format_11_have_missed`. Its folders were recorded with the release build of 363cd6d6, on five nodes with `--history-secs 5`. Three times, a file with two keys was loaded, two nodes were cut off for 12 s,
and a second file was loaded into the gap within the same second. Each time other nodes were cut off, so every node lacks something.

**Cost.** Two requests in the protocol. A key that only some replicas have counts as present, so one returns whose deletion had answered that it did not exist. Watchers and following backups are not told of a repair. Two values of one revision are only reported.

## Copies that the repair had not compared were seated afterwards

**Found** by a model testing the upgrade from 363cd6d6 to 9c0982de.

**How it showed.** The repair ended cleanly. Then a node that had been started late took its seat back, or a newcomer finished its copy, and called an acknowledged key absent.

**Cause.** Only members were compared, and a repaired row keeps its old timestamp, below every cursor. No catch-up looks there.

**Fix.** A repair is a *round*, named by the time of its start. A member notes the round once it has agreed with a majority on all its keys, even if nothing was repaired. The command goes through a segment again if its members or borders have changed meanwhile.
A copy inherits the earliest round among its chunks. Whoever has no vote yet, and pulls from a source with a later round, first goes through all the keys: it sends a hash of each, and gets those that it lacks. A catch-up asks a majority, so it meets the round. A thin member does the same before it stops being thin.

| option | why not |
|---|---|
| Name copying nodes as left out. This was in for a few commits. | It cannot see a silent node, and a large ring is always copying somewhere. |
| Take such a copy for stale, and replace it. | It may be the only one with some other file, and each repair would begin all copies anew. |

**Tests.** `a_node_that_starts_after_the_repair_gets_its_keys_before_it_votes`, `no_copy_is_finished_without_the_rows_of_a_repair_that_it_has_missed`, and `a_pass_for_a_missed_repair_brings_no_deleted_key_back` beside random writes and collection.

**Cost.** A field in the replica's record, and a round trip and a sync for each page of a repair. A copy that has missed a round has its source read the whole segment once. A repair that leaves a member out now exits with 1.

**What cannot be mended.** A late node may have the only copy of a file. If it still has its seat, the repair fails until it is back. If it has been replaced, and the group has collected tombstones since, nothing can tell a key that the others never got from one that was deleted. Those keys must be imported again.

The same model noticed that only 10,000 repaired keys were listed, although the manual says to look through them. Further ones are now named on the standard error as they are repaired (`keys_beyond_the_list_are_handed_back`).
