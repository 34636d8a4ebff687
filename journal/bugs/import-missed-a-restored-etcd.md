# A following import missed that etcd had gone back

**Who found it.** A model testing the operator's tools at 3df282f5.

**How it showed.** etcd was restored from a snapshot while `torc import --from --follow` ran, and took 30 more puts. The command said that the ring was like etcd, although it lacked those and had 50 others.

**The cause.** The guard compared etcd's revision with that of the first copy, and not with the one that the feed had reached. Even the right guard sees nothing if etcd passes that revision again between two rounds.

**The fix.** The guard uses the feed's revision, and [the final comparison](../decisions/import-ends-by-comparing.md) catches the rest. The command fails, and does not copy anew by itself, because the ring may now have the only copy of the writes that etcd has lost.

**The cost.** That of the comparison.

**The test** is `it_fails_if_etcd_is_restored_from_a_snapshot_meanwhile`, which plays both cases.
