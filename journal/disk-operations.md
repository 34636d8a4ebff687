# Half the operations of the disk

**The problem.** On 45 full-size machines the busiest disks wrote 860 to 970 times a second, of the 1,000 that a donor gives. [Without rests between sites](no-rests-between-sites.md) a node syncs three quarters more often still.

## Syncs

On ext4 over a loop device, a direct write to a block that has been written before costs two operations with `fdatasync`, and two with `O_DSYNC`. Only a drive that can force one write through does with one, and no virtual disk here can.
So the number of syncs has to fall. Between distant sites a node now has a budget of one in 12 ms.

## Pages that never stayed in the cache

A scan that stopped behind a cached row was loaded from the very next key, and the empty gap between the two stayed unknown. So the same page missed again after each load, six times over with twice as many rows, and was then read on the node's own thread.
Any row that had been edited or read by itself could start that.
