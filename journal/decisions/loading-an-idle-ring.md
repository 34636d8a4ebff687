# A load that yielded to nobody

## The problem

[The load by files](bulk-load.md) had run only on nine nodes. On 24 it gave each about 3 MB/s, so 1.5 TB would have taken nearly two hours where the links allow 16 minutes.
On three machines, shares of 65 MB took 42 to 93 s. Everything that protects clients held the load back, although there were none.

## What was changed

A node now knows whether it has had clients in the last four seconds, as a coordinator or as a replica with readers.

| change | what showed the need | effect, in one run each |
|---|---|---|
| If neither end has clients, a copy puts up with 35 ms of queue and not 3, and files are not slowed for congestion | Jitter held connections at 210 KB/s | The median share on 24 nodes took 11 s for about 38. Fifteen machines took 13 MB/s each |
| A piece then needs no window, its prepare is never shed, a briefly doubted member is waited for, and the least rate is higher | On those machines pieces were refused, and 8% of one node's bytes came twice | On one machine, 3% became 0.1%, with 24 and 18 nodes |
| The answer to a presplit tells the tool whether there are clients | Its connections held to 1 or 2 Mbit/s | A restore of 733 MB took 51 s for 65, at load averages of 62 and 129 |
| No file is taken while a sync is 400 ms late | See below | With a starved checkpoint thread, a node's longest silence fell from 1.5 s to 0.1 |
| Late packets during copies without clients do not count towards sickness | A healthy node gave away 19 GB | Seen only in the simulator |

The parts of a row were not measured apart. Plain TCP for such loads was not built, since a queue of 400 ms is as long as a commit's timeout. Nor was a flag, since the default has to work.

## Wrong guesses

- **That a few pieces in flight are brake enough.** A starved machine without a cap on its link got 30 MB/s. Its thread waited 5 to 7 s for a checkpoint, and it lost all its seats.
  The new brake has a price where nodes share a disk: 18 of them took 48 s for 27, though beside a build and with six pieces in flight for four.
- **That longer queues harm nobody.** A packet counts as late after 25 ms, which probably caused the false sickness.
- **That the start of each connection at 256 KB/s was the limit.** Eight pieces in flight were no faster than four.
- **That 400 processes could rehearse the presplit on a shared machine.** They starved, and evicted each other. On 45 nodes, 400 shares that began within 15 s had their 1,200 segments after 22 s.
  Each node then had 131 to 137 seats, and none had used over 2.6 s of a core.

## What is left

All this is on 12 nodes with links of 100 Mbit/s, 733 MB and six cores, at load averages of 29 to 90.

- **A restore makes 14 MB/s, and the aim is 20.** Spreading takes 11 of its 51 s. Its 16 pieces are neighbours, and so probably keep only three groups busy.
- **Right after a drop** it takes 63 s, and three times the processor, since rows are stored one by one.
- **A backup makes 78 MB/s, and the aim is 100.** Its busiest sender uses under a third of its link. The cause was not found.
- **Twelve nodes load 1.4 times as fast as six,** with the spreading, and back up 1.2 times as fast. The aim is 1.7.
- **Ten times the data** raised a node's memory from 204 to 371 MB, and a backup's from 79 to 122. At about 9 GB a node it was 500 to 700 MB.
- A replica that only takes writes, or very few reads, counts as having no clients. Those then wait in the longer queues.
- A share of the full site needs 1.25 GB and about 20 s of a core before it begins, because it draws all 40 million articles.
