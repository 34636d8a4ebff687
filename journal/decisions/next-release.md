# A trial of the release after 0.2.0

## The problem

A release cannot be changed afterwards, so whatever the next one will need of 0.2.0 has to be in it. The [earlier trial](upgrades.md) was made before there were
gateways and detours in its ring.

## The trial

A model ran `scripts/tag-release 0.2.0` in a copy of the repository, and fetched that commit into another copy without its tag. There it followed
[the steps for changing a format](../../CONTRIBUTING.md#changing-a-format), which gave [this patch](next-release.patch). Wire version 21 has a new field in the
middle of every packet's header. Disk format 15 has a new field in the node's identity, which is converted at the start.

| run | result |
|---|---|
| `scripts/test-upgrade`, with the rehearsed release's binary | All 12 tests passed at the first try. They include a ring with a gateway of each release under checked load, a detour between the releases, a recovery by the new command through an old node, and the folders and the backup that the release had recorded. |
| `torc-lab day calm --restart-all --next-torc`, with TLS, nine nodes, three gateways of the old release, and 200 operations a second for 150 s | All nine nodes were upgraded. No answer was wrong, the audit was clean, and no node met a packet that it could not read. 95.8% were on time, on four cores that were fully busy with other work too, so that figure says nothing. |
| The test of detours and recovery, after the trial was made to write relayed packets in its newest version | It failed, as it should. |

## What stood in the way

These were found by reading, and mended before the trial.

- **A recovery's orders were written in the newest version.** So in the middle of an upgrade, `torc recover` could have talked only through nodes of its own release. They
  are now written in the oldest, as relayed packets are.
- **Without tags, `scripts/tag-release` skipped the mixed ring** as if there had been no earlier release. A release is now found by its commit's subject. A file with
  the commit's hash was the other option, but no commit can hold its own hash, and a rebase would outdate it. An archive has no history, so there the script asks for a binary.
- **No folder of a backup or of a follower was recorded**, only single files. Each release now records both, and so did a build of 5a8072a8.
- **The steps said that a new field of `Report` needs only a default.** It also travels in packets.

## Still open

- The patch changes no type deep inside a message. That needs a copy of each type on the way down, or a new kind of message beside the old one.
- The relays of a crowded node were not in the trial. They pass packets on as a detour does.
