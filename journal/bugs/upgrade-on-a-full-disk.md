# The first start of a new release failed on a full disk

**Found** by a model testing upgrades at 6098d45e.

**How it showed.** Another program had filled the disks. The old release served reads and deletes from its reserve, but the new one exited with "No space left on device", against promises 71 and 77.

**Cause.** An upgrade writes `FORMAT` anew before it opens the store, and so before anything may draw on the reserve.

| option | why it was or was not taken |
|---|---|
| Shrink the ballast first. | A program that keeps writing gets what is freed, and it gives no inode. |
| Change the number in place. | A power cut could garble the block, and the folder would then be refused as foreign. |
| **Rename one of the files that are kept for the WAL, and write the number into that.** | Taken. It needs neither a block nor an inode, and the switch is still one rename. |

**Test.** `the_first_start_of_a_new_release_needs_no_free_block_either`.

**Cost.** The WAL has one kept file fewer until there is room. A folder of format 10 has no reserve, and still needs a free block.
