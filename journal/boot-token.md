# The boot token

## The problem

Any restarted node counted as a possibly old disk. With two of five members gone, one `kill -9` or one upgrade of a third
therefore left a range waiting for an operator, although three intact disks were running.

[The design and its models](thin-voters.md#the-same-boot-token) came first. They also refute the two rivals, a record of a clean stop
on the disk, and peers who remember having seen that stop: a copy of the disk brings either along.

## Where the code departs from the model

- **The position is a row, not an offset in the WAL.** The core writes a counter with each sync that has anything to cover. That
  costs a few dozen bytes in a block that is written anyway. In return the storage knows nothing of tokens, and the simulator runs
  the very same code.
- **A run that is killed during its first sync.** It has then written its own row, but the token still names the run before.
  By the model's rule the next start would fail, so a kill at the wrong millisecond would call for an operator after all. The disk
  now also records the token from which its latest run began. If that is still the token, the run never spoke, and the series goes on.
- **A tempting version of that is unsound:** one counter that simply continues across runs. The disk can be ahead of the token by
  rows that were never noted. A copy from before them can then run and make promises without passing those rows, and the first disk
  still seems to reach the token.
- **The file is named by the boot and the folder's path.** A folder that is moved loses its token, which is safe. The file is locked,
  must belong to the node's user, and must lie on a file system in memory.

## Tests that had to change

A `kill -9` of every node no longer stands in for a power cut, since the ring now comes back without a roll call. The drill's
blackouts, and the test of three survivors of one, start their nodes with `--after-power-cut`. That keeps the roll call under test.

## Not covered

A reboot clears the token, so two lost members and a rebooted third still need an operator. A clean stop could be made to count
across a reboot if each record of one could be used only once, but that would not help with two members gone, and was not built.

A predecessor stands in for a learner only if it has not restarted, with a token or without. A recorder of client traffic met that case once in
about 45 faults that killed a majority while two members were away. Extending the token to predecessors has to be modelled first.
