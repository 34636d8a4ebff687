# When a presplit is ready

**The rule described here is not in the code.** It is in 4f1918bd, and was taken out again because its final form had not been through the seeds when the release was due.

## The problem

[On 400 machines](whole-site-on-three-cores.md#the-load), the presplit took its whole wait of three minutes, made 58,000 moves for 21,500 seats, and left nodes with 19 to 79 seats, and two with none.

## What the simulator shows

Each node had 24 GiB and a tool with eleven segments of 340 MB. Each row is one seed. In the slow rings, processors took three times a real one's time, and random nodes had turns of 100 ms for a minute or so.

| ring | rule | the median tool is ready | the last | moves for a seat | most seats in a twelfth |
|---|---|--:|--:|--:|--:|
| 100 nodes | present | 35 s | 39 s | 1.07 | 6 |
| | tried | 26 s | 33 s | 1.06 | 6 |
| 200 nodes | present | 55 s | 59 s | 1.15 | 7 |
| | tried | 31 s | 38 s | 1.13 | 7 |
| 80 slow nodes, tools begin within 15 s | present | 45 s | 46 s | 1.09 | 6 |
| | tried | 29 s | 34 s | 1.08 | 6 |
| 36 nodes, slow more often | present | 41 s | 41 s | 1.05 | 6 |
| | tried | 28 s | 34 s | 1.04 | 7 |

**The long wait has a cause.** A member calls a segment ready only when it has given or taken no seat of any segment for three seconds. A tool's segments lie on about 55 nodes, so every tool waits for nearly the last move in the ring. On 200 nodes, 99% of the moves were over after 32 s, and no tool was ready for 16 s more. Nothing ends those moves but the loads themselves.

**The 2.7 moves for each seat were not reproduced.** Tools that began over a whole minute made 1.28 on 100 nodes. The likeliest cause is the wait itself: a strained node's capacity falls to 70% after 40 s, and to 35% after 60 s, and its empty seats then move again. 35% of 55 seats are 19, and a node that is strained for two minutes is sick and keeps none. In the ring of 80, one node went from about 55 seats to 40 just before the fortieth second. That is an inference, and the real run's logs were not checked for it.

## The rule that was tried

A segment is ready when its own view has stood for three seconds and none of its seats is on offer. The table has this form, which also passed the first 234 seeds.

It failed `small_disks_get_what_they_have_room_for_and_all_share_a_shortage`: one seat moved after the tool had been told that all was ready, so the fullest node had 118% and not 117%.
**A wrong guess** was that the story's tool is too slow to say that it loads. With that changed it failed in the same way. The old rule had also waited for a giver whose offer had just been declined, and the new one had lost that. With that put back, all stories of presplits, crowding and loaders pass.

## What is left

- The final form needs the seeds, the counts, and the table above again.
- A single tool still needs all segments to rest at one time, which 4,400 may never do.
- 400 nodes were not run, since a simulated second of 100 took about five seconds of a core.
