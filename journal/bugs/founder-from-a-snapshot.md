# A snapshot of a founder's volume made a second ring

**Who found it.** It was [an assumption](../decisions/founding-is-an-act.md) of 0.2.0. A model that listed the known faults at 3df282f5 counted it as a bug.

**How it showed.** A volume is snapshotted between `torc found` and the ring's start, and is later restored. If the node meets enough new nodes before any member, it founds an empty ring, which tells its clients that their keys do not exist.

**The cause.** The right to found lay wholly on the disk. It was tied to the birth of a file, which a snapshot keeps.

**The fix.** That birth is now mixed with the kernel's id of the boot, so the right ends with the boot in which `torc found` ran. A volume that is restored to another machine, or with a reboot, founds nothing. The containers of a machine share that id. A folder that 0.2.0 has prepared is accepted as before.

**Other designs.** A token in `/dev/shm` would also catch a restore without a reboot, but `torc found` and the node often run in different containers. Waiting for every seed does nothing for a founder without seeds. Founding by a call to the waiting nodes would close the hole, but replaces a command that 0.2.0's users rely on. None of these was built.

**The cost.** A founder that reboots before its ring has begun must be founded again, and the nodes that waited for it must be emptied. They hold no data.

**The tests** are `a_prepared_volume_founds_nothing_in_another_boot`, and `a_founder_whose_volume_is_rolled_back_founds_nothing`, which is expected to fail.
