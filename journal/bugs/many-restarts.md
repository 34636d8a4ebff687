# Kills alone called for an operator

**Where it was found.** In commit `fd46961`.

**How it showed.** Two members were gone, a third was down, and a fourth restarted 260 times. When the third was back, the range refused, although all three had intact disks and
good boot tokens. In a container that was started as the documents said, every restart counted as a reboot.

**The cause.** A disk listed only its last 256 runs, and the one that it forgot first was the one that the view named. A container gets an empty `/dev/shm` at each start.

**The fix.** A disk lists all its runs since the last reboot. Keeping only those that a stored view names would not do, since a view that the node has not heard of may name any run.
The documented command for a container now mounts the host's `/dev/shm`. Like the image itself, that command has not been run, for lack of a container engine.

**The tests.** `a_survivor_is_trusted_however_long_its_crash_loop_has_lasted` in `testing/sim/tests/holes/survivors.rs`.
`the_documented_container_keeps_its_token_from_one_start_to_the_next` checks only the text of the command.

**The cost.** Each restart adds ten bytes to the disk until the next reboot, which is 90 kB for a day of restarts every ten seconds.
