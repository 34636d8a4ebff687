# On a disk without free inodes, nodes exited and could not be started

**Found** by a model testing storage at 363cd6d6.

**How it showed.** Another program used up the inodes of five disks with 947 MiB free. Status said that all was well. Under puts nodes exited, and none could be started.

**Cause.** The reserve counted only blocks. A failed flush made the node restart at once, and the start had to create a file of the WAL.

**Fix.** With under 64 free inodes the store counts as full, and its checkpoints wait. The WAL goes on in its present file. A start [packs the last file](disk-filled-by-root.md), or else takes one of the kept ones. Deletes stop once 256 MiB of the WAL wait in memory.
A file system that counts no inodes is exempt, as is one without free blocks, since some make their inodes from those.

**Test.** `so_they_do_without_a_free_inode`.

**Cost.** One more `fstatvfs` in each sync. A user's quota is still not seen.
