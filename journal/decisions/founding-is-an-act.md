# A founder that had lost its disk made a second ring

**Found by** a model testing the promises at 5a8072a8, in 7 of 7 runs.

**How it showed.** The founder lost its disk and was started with its old command, which had `--found`. Four new machines joined through it. A client of that address was told
that an acknowledged key did not exist, and its puts never reached the real ring. Both rings said that all was well.

**The cause.** `--found` was a setting, and so applied at every start. An empty folder looks the same whether it is new or has lost a ring. The founder drew a new `Gathering`, so it
took the real ring's probes for those of a foreign ring. The manual said to take the setting out, which is no safe default.

## The options

None of them was about speed, so there are no timings.

- **A gathering founder exits when a ring that has begun probes it.** This leaves a race of seconds, and does nothing if no member has that address as a seed. It would also keep a
  new ring from ever being founded at an address that an old ring still probes. It was not built.
- **A command that is sent to waiting, empty nodes.** No folder would ever hold the right to found, so copies and snapshots would be harmless. But it needs a new call on the client
  port with its own access rule, and nodes that run without seeds. It was not built.
- **`torc found` prepares the folder and exits.** This was chosen. It writes the row that `--found` wrote at the first start, so the protocol, the simulator's stories and the disk format stay as they were.

## What can happen to the founder's folder

| the folder is | what follows |
|---|---|
| wiped | The node joins through its seeds, or exits and asks for some. |
| damaged | It rejoins through `SURROUNDINGS`, as before. The error `FoundAfterDamage` and the rule that overrode `--found` are gone. |
| founded twice | The second command refuses, as it does for a folder that has left a ring, has a store set aside, or is of an older format. An older folder is refused unopened, since opening raises its format. |
| left by a killed `torc found` | The identity is one write and comes last, so the store is either blank or prepared. |
| copied while only prepared | The copy begins no ring, but joins that of the original when it hears of it. |
| wiped and founded again | That is a new ring, as was asked for. It does not begin while one of its node's seeds answers for a ring that has begun. |

**The copy** was the new danger, since an image or a backup that is made after `torc found` brings the setting back in another form. `torc found` notes in `SURROUNDINGS` when `store/LOCK` was
created, and a node that finds another time there gives up founding. The first idea was to use the birth in the witnesses' lineage. That is noted only on ext4 and XFS, because a wrong verdict
would stop a ring, and it is saved only at a milestone. Here a wrong verdict costs a second `torc found`, so every file system that has such times will do. A copy does not refuse to start, because it may be the only
backup of a member. The price is that a prepared folder cannot be moved to another disk before its ring has begun.

A model testing `b6b94c87` got past that twice: by copying the folder over its original, which keeps that file, and on a file system without births. So the time is now that of an empty file, `MAY-FOUND`, which the node deletes once it is in a ring. Any tool has to create it anew. Without births, the time of its inode's last change counts.

A model testing `b4e72cea` found that a copy whose `SURROUNDINGS` was missing or damaged founded all the same. A founder without that note now takes itself for a copy.

**What stays.** A snapshot of the whole volume keeps those times. Such a founder still makes a second ring if it meets enough new nodes before any member or seed. It is among the assumptions.
The check of seeds does not wait for them, so a seed that is silent protects nobody.

## Smaller decisions

- `torc found` as root takes on the account that owns the folder. Otherwise the manual's steps would leave files that the service cannot open.
- `--found` stays as a hidden flag, so that it is refused with the new step. `found = false` in a file is still accepted, and `torc join --replace` drops the setting.
- `torc up` founds only while no other node of its folder has data. It used to wait for the first node's folder to appear as a sign that the node had its ports, and now waits for the node to open it.
- The simulator still founds through `Config::found_with_replicas`, which makes the same write within the first start, and never on a replaced disk. A separate step would have changed the random draws of every recorded seed.
  Its random runs therefore do not reach `forgo_founding`, which only a test on real processes covers.
- Tools run a binary from before this change through `scripts/wrap-old-torc`, so that none of them needs code for it.

**The tests** are in `crates/torc/tests/faults/founding.rs`.
