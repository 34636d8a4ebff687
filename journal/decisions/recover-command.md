# `torc recover` on real processes

**The problem.** The procedure that begins a new era has no I/O. It has to reach 400 donated machines, some with only their peer port open, and
restart each of them without anybody logging in there.

**The restart** happens within the process. The node already dropped its runtime and started again when its address changed, so an era only adds a
reason. Exiting and leaving it to a supervisor was rejected, since a bare process has none and the systemd unit waits ten seconds.

**How orders travel.**

| option | verdict |
|---|---|
| Straight to each client port, and relayed only if that fails | Rejected on paper. A node that the operator reaches, but its peers do not, would sign and then hold up every merge that it is part of. |
| Everything through one node | Rejected on paper. All inventories and shares would cross one donor's link while the ring is paused. |
| Surveys and polls through one node, and seals and shares straight to the nodes that it has heard | Chosen. |

A relay that hangs makes every node look silent, and with `--yes` that could have given up healthy disks. So the procedure's clock runs only while the
relay answers, and the command changes to another node that it has heard through the first. My first draft also held back an order while the same one was
on its way. But an order to a restarting node is lost without notice, and two such waits of five seconds are all the patience that a signer gets.

**`--yes` also answers the second question**, which comes if a signer dies and that loses more. To stop there would leave the ring paused under a script that
would only run the command again. The flags for the graver losses are still demanded.

**What real processes showed**, and the simulator could not:

- A node that restarts under a seal makes no contacts. Status saw it alone, and a second run took the rest of the ring for a partition. The crawl now
  follows such a node's views and witnesses.
- Nodes that were only paused find the seal in their sockets when they wake, and sign it just before they learn that they are out. To go back to their
  side therefore takes a `torc recover` there, which loses nothing.
- A following backup that moved between two recovered halves of a ring restored writes that its ring never had. It had asked only whether the last leap came after
  its full backup. It now notes the leap for each full backup, and any other answer is a gap. Two leaps within the same second still look alike.
- A second run that began while the signers were restarting found its entrance closed, or so few nodes that it spoke of a partition. It now waits for the
  entrance, and judges a partition by its own survey.

**The pause.** `scripts/recovery-pause` measures it from the first seal until every node and every segment has served a read. With 30 processes on five busy
cores it was 3.5 s, in one run. The survey before it takes as long again, while the ring still serves.

**With 400 processes the aim of 30 s is missed.** The script ran three times with its defaults, at `1b1f19a5`, on a machine of 32 cores that did nothing else. It was a
release build without link-time optimisation. The ring had about 2,300 segments, 100 s to spread them, and no load. Three members of one segment were killed, so the recovery was lossy.

| run | nodes with a seat | seal | restart | merge | first reads | the pause |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 299 | 2.6 s | 3.4 s | 46.4 s | 4.3 s | **56.7 s** |
| 2 | 23 | 2.8 s | 3.1 s | 72.8 s | 3.5 s | **82.2 s** |
| 3 | | | | | | unknown: the whole script was cut off after 240 s, and its output was lost |

The merge is nearly all of it. Neither ring was balanced, and in the second the seated nodes had 500 seats on average. Seats seem to count: on twelve nodes and busy
cores, the merge took 1.5 s with 114 segments on each member, and 16 s with 2,200, or 8 s on idle cores. A balanced ring of 400 has not been measured, nor has a lossless recovery. Why the second ring
had spread to only 23 nodes after 100 s is not known either.

**The merge seems to be quadratic in a node's seats.** Each of a catch-up's pulls counts as a long walk, a turn allows eight of those, and the waiting jobs are found by a pass over all of them.
This was measured with 2,200 segments on five of eight nodes, on four busy cores, in one run each.

| change | merge | processor time |
|---|--:|--:|
| None | 17.4 s | 62 s |
| A waiting catch-up judges its sources only after a new answer. A profile had pointed there. | 18.4 s | 60 s |
| That, and 128 walks a turn for both pullers and sources | 6.0 s | 17 s |
| Only the pullers' budget, raised to one walk for every sixteen segments | 17.8 s | 49 s |

None was kept. A profile showed that the walks cost next to nothing, and the passes nearly everything. So the budget stays at eight. The waiting pulls now have a list of their own, and a pass over more than 64 jobs
is followed by a rest of 100 µs for each further one. With 2,030 segments on five of ten nodes, on four busy cores, the merge fell from 26.5 to 4.5 s and the pause from 73.5 to 15.7 s, in one run each.

With 100 processes and 580 segments on four overloaded cores, noise hid any gain: the pause was 28, 15 and 41 s, against 16, 34 and 34 s before. With 2,300 segments there, both versions stopped
with the ring paused, since nodes stayed silent beyond the command's patience. The 400 processes have not been measured again.

**The tests** stop the command just before one of its orders, by a preloaded library, so the product has no hook for them. They then kill it or a signer, or
run a second command, all under writes that are checked afterwards. `scripts/soak` goes through every order.
