# One source for every copy

## The problem

At db6cb6a3, seed 2373 with only the everyday faults ended "short of copies". Nothing was stuck. Nodes could send 1,536 bytes a second, and from second 100 to 126 one of them, n1, asked for pauses of 63 to 50 s.
No other asked for as much as a second.

`choose_source` prefers a member that has not restarted lately, which means within an hour by default. Most members had restarted, so every copy of n1's groups went to n1. A copy pauses for at most 5 s, and
then goes on from the source that its next invitation names. That was always n1 again. Two holders crept through n1's change index at a chunk in 5 s. Their groups were the weakest, so the copy for the last thin seat
waited behind them, timed out, and was offered to the next node, every 20 s.

[Seed 910000005](slow-seeds.md#a-leave-that-was-only-slow) had the same cause with another preference, that for the candidate's site. Any ranking that ignores the queue can have a lone favourite.

## The options

- **Drop the preference for nodes that have not restarted.** It saves slow copies from [crash loops](crash-loops.md), and the other preferences would have the same fault. Not built.
- **A flag in every heartbeat.** It would spare a copy its first pause. But it adds a byte to the commonest message for a rare state, and so changes every simulated run. Not built.
- **Let the candidate pick another member.** It hears no heartbeats, so it does not know which are healthy. Not built.
- **Let the candidate tell its inviter.** This was chosen. It sends `SourceCrowded` when a renewal names a source that has asked for more than 5 s. Until that pause has passed, the inviter ranks the source below all
  other steady members. No existing message would do: `SeatStillCopying` is sent at every renewal and names no source, and `SeatDeclined` ends the offer.

## The numbers

A member of five dies, and spares at one site take its seats. The table gives what they fetch together in 30 s, in multiples of one node's ceiling, and how many chunks each survivor sends in the first 15 s.

| the lone favourite | spares | ceilings before | after | chunks before | after |
|---|---|---|---|---|---|
| the only one that has not restarted | 20 | 3.09 | 3.69 | 0, 0, 0, 87 | 24, 24, 28, 30 |
| the only one at their site | 20 | 3.09 | 3.60 | 87, 0, 0, 0 | 30, 21, 33, 22 |
| the only one at their site | 3 | 0.96 | 0.96 | | |

The first version of these stories counted only bytes, and passed without the change. A pause is cut off at 5 s, so twenty copies drew three times its ceiling from a single source. They now count chunks by sender.

This change and [that for damaged head starts](unmended-head-start.md) together alter 5 of the first 60 seeds. Seed 2373 now has a whole ring 84 s after its faults end, where 140 s had not been enough.

## What is left

A queue of under 5 s moves no copy, so the last row is still a known issue. A lower threshold would put copies on the links between sites in ordinary repairs, which needs measuring on the days with churn.
That was not measured for this threshold either. A chunk is normally at most an eighth of a second's worth, so it takes about forty copies at one source to reach it.
A holder's pull through the change index stays with its steward, and gains only because the full copies move away.

## A source whose line is full

At 235d709a, `a_new_ring_evens_out_although_a_load_keeps_it_overloaded` ended with 1.73 shares on one node. The new pace of moves was the first guess, but it held no move back. The moves had been planned within
seconds, and some were still copying 25 s later. An overloaded giver names another member as the source, and most had named the same one, which sent 45% of all copied bytes. Its line was the limit and not its ceiling,
so it asked for pauses of milliseconds and never counted as crowded. Each chunk took about a second, and the copies hardly gained on the load.

The table is for seeds 1 to 24 of that story, whose limit is 1.4 shares.

| | the fullest node, in the three worst runs | batches, mean | batches, fewest |
|---|---|---|---|
| before | 1.73, 1.40, 1.29 | 4,247 | 2,973 |
| a giver that a bulk load overloads sends its own copies | 1.72, 1.58, 1.52 | 3,954 | 2,819 |
| after a chunk that took over a second, a full copy for balance goes on from the source last named | 1.32, 1.22, 1.19 | 4,319 | 3,127 |
| the same, and a pass over the change index may begin again once from that source | 1.30, 1.26, 1.23 | 4,496 | 3,184 |

The second row passes with the story's own seed, but is worse on the whole. The third was chosen. It changes the source between two chunks, so nothing is sent twice, and a copy that is slow for its own line loses nothing
but the size of its next chunk. The fourth needs one more rule for little gain. So a copy that has reached the change index still keeps its source, and the busiest source still sent 38% of the bytes in one run.
