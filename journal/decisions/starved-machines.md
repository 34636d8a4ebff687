# Machines that get their cores late

## The problem

[On 400 machines](whole-site-again.md) only 83.5% of the reads were on time, where an ideal read had 99.2%. Two thirds of the misses were refusals, or waits for members that called themselves overloaded, although the median thread idled for 44% of its time. A later run on 72 nodes showed that gateways also [rested 15 ms a turn](no-rests-between-sites.md), which is mended apart from this.

Three rules turned a late core into misses.

- Once a queue had stood for a moment, every delay counted for twenty times as long. The window then aimed at a lag of 7 ms, which such a machine exceeds with no requests at all.
- The same went for a link that jitters. And the thread's lag was counted again as a delay of its link and of its disk.
- A reader gave up its two further members as soon as its own window, or those of three members, were narrowed at all.

## In the simulator

`torc-sim days --starved` takes each thread's core away for 15 to 80% of the time, 45% at the median, in slices of about 4 ms. The shares follow that run. The slices were not measured, and neither were the costs, which are fitted to its 2 ms an operation. Each figure is one run, and seeds are separated by commas.

| scene | flags of `torc-sim days` |
|---|---|
| starved | `calm --starved --nodes 24 --gateways 2 --seconds 12 --warm-up 4 --churn 0`. In seed 0 one gateway really has too little processor. |
| jitter | The same with `--real-cpu --noise 6` in the place of `--starved` |
| tail | `calm --starved --nodes 45 --gateways 12 --seconds 10 --warm-up 4 --churn 0 --mix read=1500,recent=480,edit=1200` |
| links, cores, floods | Those of [standing queues](standing-queues.md), at four and three times the capacity |

| | starved, % on time | refused there | jitter, % on time | refused there |
|---|--:|--:|--:|--:|
| before | 95.7, 97.9 | 0.4, 0 | 44.7 | 9.1 |
| no windows at all | 94.3, 98.9 | 0, 0 | | |
| a lag counts only without idle time | 96.4, 98.2 | 0, 0 | | |
| also, precautions until the window binds | 93.6, 98.9 | 1.0, 0 | | |
| also, none at a coordinator without idle time | 96.0, 98.9 | 0, 0 | 50.8 | 6.2 |
| also, the usual jitter is learned | 95.9, 98.9 | 0, 0 | 55.9 | 0 |
| **also, the lag is counted once** | 96.4, 98.8 | 0, 0 | 55.6 | 0 |

So the simulator shows the kind of miss, but far fewer than the real machines had. With gateways that were three times as dear, it refused 12 to 27%, but those gateways were really full, and did worse without windows.

Rushes are held back as before. The cores served 5,789 a second on time against 5,743, and the site had 98.9% against 98.7 beside a flood of reads, and 99.2 against 99.0 beside one of writes. The links served 1,338, 1,449 and 1,642 against 1,565, 1,450 and 1,654, in a scene whose seeds range from 1,040 to 1,650. After later changes to other parts, the same seeds served 861, 1,130 and 1,797, and with nearly all of the old rules 945, 1,054 and 1,802. The tail had 64 and 72% on time against 69 and 73, with a third fewer refusals and more late answers. The figures for the cores and the writes are from before the last step.

## Edits in a rush on full links

`edits_keep_their_share_on_full_links_with_many_segments` asks for 66 edits a second on time, and later served 50. The rules above were suspected, wrongly. These are its edits with each `TORC_SIM_SALT`:

| | 0 | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|--:|
| 835c36bd | 50 | 64 | 76 | 50 | 28 | 131 |
| seats that moved in that run | 34 | 35 | 19 | 29 | 43 | 0 |
| no precautions once a window is narrowed at all | 41 | 58 | 76 | 54 | 38 | 134 |
| none once the reader's own link is narrowed | 20 | 58 | 69 | 54 | 38 | 135 |
| no jitter is learned | 23 | 70 | 76 | 50 | 35 | 131 |
| copies for balance are declined in a shared overload of links | 62 | 82 | | 50 | 51 | |
| **they wait in it** | 90 | 86 | 110 | 105 | 91 | 131 |
| they wait whenever the receiver's link is narrowed | 105 | 106 | | 105 | 94 | |
| they wait whenever it has clients, so that nothing moves | 142 | 115 | | 114 | 125 | |

Moves that had been offered just before the rush went on through it, since copies never slow below four chunks a second. b6b94c87 also moved 27 to 55 seats with five of these salts. The narrower rule was kept, so that balance can still relieve an overload of a few nodes. With it, all kinds together rose from 1,144 to 1,479 a second on time to between 1,544 and 1,729, with the five salts in which seats move.

Of two further salts, 6 gives 107, but **7 gives only 36**. There the sequencer, whose link was the fullest, went on sending chunks. Only the receiver makes a copy wait, so that is the next thing to try.

## Where the packets and the processor go

`torc-sim days calm --nodes 90 --gateways 6 --links 100 --segment-kib 400 --seconds 6 --warm-up 3 --churn 0` has 45 seats a node. Its mean node had 3,470 packets a second, both ways together, without TCP's acknowledgements.

| first message | packets a second |
|---|--:|
| reads of one key | 1,820 |
| pages | 230 |
| commits | about 950 |
| witnesses' milestones and lists of seats, which mostly follow moves; this ring made ten a second | 220 |
| heartbeats, which would be about 200 with a fleet's partners | 87 |
| probes | 86 |
| anti-entropy | 42 |

So what a calm group sends by itself is under a tenth, and was left alone. Most packets are those of reads, and the only way to fewer that was found is to ask fewer than five.

Twelve real nodes with 60 seats each were profiled at 900 operations a second, on four crowded cores. A node made one call to receive and one to send for each packet, and about one wait. Sending took 15% of its processor, waiting 9%, serving requests 16%, the disk's thread 9% and ticks 3%. Another 6% went into looking at every seat for a new job, which each step of the garbage collector does. In 4062cce3, only a tick, a change of view, an invitation or the end of a pause does that, and on 24 simulated nodes the looks fell from 3,340 a second at each to 430. It was taken out again, since `trouble_that_all_share_makes_nobody_sick` then failed. With all twelve nodes starved, one had 19% of its packets late and the others 1 to 4%, so it called itself slow. That looks like a flaw in `flow/checkup.rs`, which has to be mended first.

## What lost

The switches are in 151c8632.

- **Taking all of the usual jitter off each delay** cost the links a quarter of what they served, since a narrow link's own traffic is most of its jitter. Only what exceeds the aim is taken off now.
- **Three times the aim where few peers are overloaded.** Real replicas of the tail had committed more with longer queues, and so did one simulated run: 8,600 against about 7,200. But only 58% were on time, and the other seed collapsed to no edits at all.
- **Asking the least overloaded members first, by degrees,** served 1,150 to 1,420 a second on the links, and less than without it on each of three seeds.
- **Awaiting a late value for as long as a hedge stays in time.** On real machines 12% of the reads asked two more members for their value. Waiting 35 ms and not 20 where those are near saved 23 to 31% of such requests, which is about 2% of all packets. But two starved days fell from 99.0 and 98.5% on time to 98.5 and 98.5, while two days with plain noise gained under 0.1. The simulator has no cold rows on these days, so real machines may judge otherwise. It is in 2f488d24.

## Gateways that fell sick

On real machines, nearly all of 72 starved gateways fell sick, since a gateway compares itself only with members. That changed nothing but their logs and the status, as a gateway keeps its clients and has no seats. A gateway can now be slow, but not sick.
