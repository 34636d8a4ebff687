# What 100,000 seeds could not see

Version 0.1.0 passed 100,000 random seeds. It then turned out that it could lose an acknowledged write, that one restarting
node could stop all repair of its groups, that one wrong clock could expire all history, and that one stranded segment could
keep a healthy one from ever forgetting its commits. More seeds would have found none of these. This entry says why, and what
[the simulator](../../docs/testing.md#the-simulator) does about it now.

## Why each was missed

**Two runs of one disk.** The simulator had one process for each disk, and every fault that put an old disk in place first
killed that process. So no run could ever find that another had held its seat. The fault alone would not have been enough
either. The lost write also needs a commit that rests on the copy's vote, and then a majority that avoids the other two
voters. With the new fault on and the fix undone, 500 ordinary seeds gave no wrong answer at all. Of 1,000 seeds with nothing
but twins and partitions, 5 did.

**Crash loops.** Random crashes did come in quick succession, but the faults ended after 30 seconds at most, and progress was
demanded only afterwards. A fault that costs nothing but progress, and only while it lasts, could not fail a seed. Besides, a
simulated segment holds a few hundred bytes and the bandwidth was the default of 100 MB/s, so no copy was long enough to interrupt.

**Wrong clocks.** Clocks were skewed by up to three minutes, which is far longer than the simulated history window. So the
fault did occur, all the time. But the only judge was the checker of histories, and to that a refusal is never wrong. Nothing
asked whether "compacted" was true, and no random run held a revision.

**A stranded participant.** Partitions stranded segments all the time too, and dockets did pile up. They were counted only
after the healing, when they had all been closed.

So one fault was missing, and the other three lacked a demand.

## What was added

There were three ways to make the first bug visible: aim the faults at its exact schedule, run far more seeds, or check the
nodes' own state. The first finds only what is known already, and the second depends on the luck that those numbers show. So
the simulator now checks invariants after every turn, and a voter that has not caught up fails its seed at once, whether or not a client suffers.

The node compares its holdings with what the last check saw, and keeps a short log of facts that the simulator compares across
the ring. That adds 7% to the CPU time of a seed (136 against 127 seconds for 500 seeds). The new faults and the longer runs cost
more: a seed takes about 0.27 seconds, where it took 0.22. Both figures are from a busy machine.

Progress under a lasting fault is demanded in a phase of its own after the healing, called an ordeal. Among random faults there
is no deadline that a correct ring is sure to meet. For the crash loop the simulator lowers the bandwidth of the running nodes
and writes 32 KB first, since a whole run at that bandwidth would heal too slowly.

## With each fix undone

Each fix has a planted bug that undoes it. These are the first 500 seeds with every fault drawn as usual, from
`torc-sim run --seeds 500 --max-failures 500 --bug NAME`. Without a bug all 500 pass.

| planted bug | what is undone | seeds that fail | found by |
|---|---|---|---|
| `vote-after-another-run` | A run catches up again after another has held its seat. | 31 | the invariants; none with `--no-invariants` |
| `ignore-other-runs` | One of two runs stops. | 57 | the healing of twins |
| `restart-copies` | A copy outlasts a change of view. | 91 | the crash loop's ordeal |
| `hide-restarts` | A member that keeps restarting is replaced. | 91 | the crash loop's ordeal |
| `trust-wall-clock` | The ring's time ignores wall clocks. | 187 | the watch on the ring's time |
| `count-unseen-time` | It ignores a leap of the monotonic clock too. | 50 | the same |
| `never-retain` | A docket closes although a participant is stranded. | 11 | the stranding ordeal |

Both clock bugs move the ring's time before they expire anything, so the check on "compacted" has not been the first to fire.

## What the new faults found

No earlier fault had ever moved a disk to another address. A twin does, once its original is destroyed, and that showed three
ways for a group to wait for ever. None of them needs two runs at once, and none gave a wrong answer.

- A predecessor that had moved was asked at its old address in every roll call. An operator could not declare it lost, because it was alive.
- A member that had moved on an old disk never heard of its seat, so its group stayed one short if there was no spare.
- The first fix sent only *repeated* requests to the address last heard. Two members that had both moved then outbid each other's
  roll calls before any request was repeated. That took 10,000 seeds to show.

Now requests and standings go to the address from which a node has been heard, once it has been heard from there alone for two
seconds. The first two cases have scripts in `testing/sim/tests/holes/moves.rs`.

## Wrong guesses

- We first demanded that a copy has every write up to its level. One seed in 10,000 showed a copy that rightly lacked one: its
  source had collected that version, because a later one lay below the horizon.
- The ring's time seemed to run ahead without any restart. The simulator gives an overloaded node all its input as of the
  beginning of a long turn, which the real driver does not do. The check allows for that now.
- One epoch can have two views after all, once an operator has declared a majority of a group lost. The first view may have
  been known only to the lost disks. That script, and those that found a range anew, therefore turn the invariants off.
