# A boot token that vouched for an old disk

**Where it was found.** In commit `fd46961`.

**How it showed.** A machine was restored from a snapshot that included its memory, and its node was started. With two members that had been
stopped earlier, it made up a majority and answered without an acknowledged write. Three folders that had been carried to new machines, and were started again on the
old ones, did the same.

**The cause.** The boot token lies in the machine's memory, so it was as old as the disk, and the two agreed.

**The fix.** A node with a good token asks its [witnesses](../../docs/design/membership.md#witnesses) too. It helps to choose no view, and is no learner's source, until half of them
have answered or a second has passed. An objection makes it an old disk like any other, whenever it comes. A node also passes a milestone for every ten seconds in which its
segments are written, so that a snapshot gives itself away although no view has changed. The tests are in `holes/restored_tokens.rs`.

A token is also tied to the times at which three things were created, where the file system records that: the folder, the store's lock file, and the token's own file. So it fits no folder that has been replaced, or emptied and
filled again. And a token that a tool has brought back, as with the checkpoint of a container, fits no disk, however that was restored. That needs no witness, and the tests are in `driver/boot_token.rs`.

What passes is a token whose file is still the same, as in a machine that is restored with its memory, together with a restored volume or with files that were overwritten in place. The latter differ in the times of their last change. But so
do those of a killed node that wrote something after its last sync, or whose files a container's runtime has relabelled.

**What stays impossible.** Take two runs of a ring with the members A, B, C, D and X. In both, C and D are stopped, and then X. In the first, A and B die, and the three are started. They are promised to
serve without an operator. In the second, X's machine is snapshotted, X is started and acknowledges a write with A and B, which is promised too, and the snapshot is restored. The three then have the same disks and
memories as in the first run, and get the same packets, so they answer without the write. That is `a_snapshot_of_which_no_witness_in_reach_knows`. Only something outside the snapshot can differ:

- The wall clock may leap ahead of the time since the boot, but so it does when a machine is paused or its clock is set. After those a kill must not need an operator either.
- Some hypervisors announce a restore. A node [heeds that where it can](announced-restores.md), which is a help on those machines, and no rule.

A folder that was left behind is not changed by being copied, so it cannot tell that from a kill at all (`folders_that_were_left_behind_and_are_cut_off`). Only the copies could refuse, since a majority of them can get their seats
by nothing but a roll call. [Copies that were made file by file do](copied-files.md), unless the whole group was moved. But a copy of a volume, started under another name and address, is just what a node finds after a power cut if its container is made anew, and that must start by itself.

A machine that was restored within seconds, before its next milestone, passes with its witnesses too. A process that is resumed together with its memory never starts, and so asks nobody, unless its hypervisor announces the restore.

**What it costs.** A restarted node gets its seats back one round trip later, or one second later if most of its witnesses are down.
