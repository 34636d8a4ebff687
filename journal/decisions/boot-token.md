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
- **Tokens of deleted folders are removed by the next node that starts**, once nobody has written to them for an hour. To remove a
  token is always safe, but it turns a kill into a reboot. The hour is for a folder that only seems gone, because it is not mounted
  or lies in another container.

## Tests that had to change

A `kill -9` of every node no longer stands in for a power cut, since the ring now comes back without a roll call. The drill's
blackouts, and the test of three survivors of one, start their nodes with `--after-power-cut`. That keeps the roll call under test.

## Kills in the middle of a handoff

At first the token helped only members that had caught up. A recorder of client traffic then met a range that refused with three
intact disks up, once in about 45 faults that killed a majority while two members were away. The third seat had just passed to a
learner, and its predecessor had been killed.

The models had checked only that tokens are safe. So `handover` got a second property: from every state, and for every minority of the
nodes that might vanish, the others get a majority of voters by a fixed plan. It showed that the reported case was one of six. Each is
now a `--flaw` that the tests must refute.

| the old rule | how a group got stuck | the new rule |
|---|---|---|
| A predecessor stands in only during the run that had the seat. | It is killed. | Any run that the token links to that one stands in. |
| Only voters make up the majority that chooses a view. | The learner, or one of the two voters, is killed and cannot be seated again. | A promise counts if the disk has kept everything since the seated run. |
| Any restart of a learner leaves a gap. | The learner is killed, and its predecessor no longer counts. | A learner whose disk has kept everything knows that it never voted. |
| Only the first predecessor stands in. | A learner is replaced before it has caught up. | Holders that are sure never to have voted are passed over. |
| Only the learner's own predecessor stands in. | Two learners and one voter are left, even without any kill. | Any seat may be spoken for by its predecessor. |
| A predecessor may take another seat at once. | It dies together with one more member, which is three seats. | It has to wait until its successor votes. |

The new rules have traps of their own, which are flaws of the model too. A holder whose copy was cleared for a new offer must still
remember that it once voted. A gap must stay in the list of predecessors when the seat passes on. A predecessor whose token is good may
still not have been the last copy of its disk to hold the seat.

| members | spares | changes of view | restarts | states |
|---|---|---|---|---|
| 3 | 1 | 2 | 2 | 3,908,237 |
| 3 | 1 | 3 | 1 | 3,994,833 |
| 5 | 2 | 2 | 0 | 3,631,931 |

```sh
cargo run -p torc-models --example exhaust -- handover --tokens --flaw killed-predecessor-is-doubted
```

Random seeds had tokens before, but hardly ever had exactly a minority away while one mattered. Two [ordeals](../../docs/testing.md#the-simulator) now
bring that about. With the first or the second of the old rules planted, about a fifth of the seeds of `survivors` fail. With a token
that ignores the position, 5 of 120 seeds of `old-survivor` lose a write.

The recorder that had found the case was run again, with the same seed and faults, on seven nodes with about 400 segments. No range needed an operator in any run. The
earlier runs found [a tail that stayed thin](seat-delay.md#a-tail-that-stayed-thin), [a wall clock that hurried the ring's time](ring-time.md#wrong-guesses), and a count over
all segments that missed its deadline while their views changed. On `b47bc14` its 101,351 calls through 18 faults were clean, and the ring served within 4.3 s of each start
without two members. In one earlier run the ring took 23 s to be whole again after a restart of all nodes, which was [traced later](pace-of-repair.md#hundreds-of-small-segments).

**A wrong guess.** It seemed harmless to let the smaller quorum choose an operator's recovery too. But a recovery strikes lost
predecessors only from the seats whose members have answered, and in one seed the two slowest never did. The group chose 120 recoveries
in a row. A recovery therefore waits for the same answers as before.

## Not covered

A reboot clears the token, so two lost members and a rebooted third still need an operator. A clean stop could be made to count
across a reboot if each record of one could be used only once, but that would not help with two members gone, and was not built.

A disk at first listed only 256 runs, which [has been mended](../bugs/many-restarts.md). A founder that is replaced before it has heard of the first view [cannot stand in for its successor](../bugs/founder-without-a-view.md).
