# Copies under jitter

## The problem

On 45 full-size machines, a model testing 5a8072a8 found that each copy got 2 to 3 Mbit/s of an idle link of 100. Seven minutes after a death, 56 of 63 seats were still thin. [The pacer](copies-on-the-link.md) slowed down whenever a round trip took 3 ms plus 3,000 bytes longer than the shortest. Jitter and large packets add more than that, and no slowing takes it away.

## The options, in a model

A throwaway model sent packets over one link of 100 Mbit/s, beside 16 Mbit/s of clients' traffic. It had [the fitted jitter](noisy-days.md), and smoothed the round trips as Linux does. Each cell is one run: the copies' Mbit/s, and then the clients' wait in the link's queue at the median and at 99%, in ms.

| rule | one copy, no jitter | 16 copies, no jitter | one copy, jitter | twice the jitter | jitter, and 10 ms for large packets |
|---|--:|--:|--:|--:|--:|
| no copy | 0; 0, 13 | 0; 0, 13 | 0; 1, 23 | 0; 3, 43 | 0; 1, 23 |
| the old one | 83; 3, 20 | 80; 4, 34 | 6; 1, 24 | 1; 3, 43 | 1; 1, 23 |
| bear 35 ms, as without clients | 84; 37, 74 | 84; 48, 107 | 82; 32, 68 | 73; 23, 87 | 80; 21, 53 |
| bear 12 ms | 84; 13, 31 | 83; 15, 47 | 70; 7, 43 | 5; 4, 43 | 3; 1, 23 |
| subtract twice the round trips' deviation | 84; 4, 21 | 83; 9, 55 | 55; 3, 33 | 28; 5, 47 | 5; 1, 23 |
| take the least delay of 200 ms | 84; 5, 24 | 83; 10, 41 | 49; 3, 31 | 1; 4, 43 | 1; 1, 23 |
| subtract the least smoothed delay so far | 83; 3, 20 | 80; 4, 35 | 7; 1, 24 | 2; 4, 43 | 2; 1, 23 |
| 48 KB of queue for each copy | 84; 7, 25 | 84; 24, 57 | 58; 4, 34 | 27; 5, 45 | 25; 2, 26 |
| **48 KB for all the copies on a link** | 84; 7, 25 | 80; 4, 34 | 57; 4, 34 | 27; 5, 46 | 25; 2, 26 |

I expected one of the rules that tell jitter from a queue to win. Each of them fails on some kind of delay, and then fails completely. A number of bytes needs no such judgement: whatever the delay's cause, the rate settles at those bytes divided by the delay. They add 22 ms at most, so a link that clients fill still pushes the copies down to their least rate.

A sender cannot know how many others send to the same node. So the signal that says whether a node has clients now also says how many copies it receives. Backups and imports keep the old rule.

The first version failed `copies_yield_when_clients_want_more_and_come_back_afterwards`, with 48 ms against its limit of 45. A copy now slows down by a third faster under a very long queue.

## On real processes

`torc-lab day calm --nodes 9 --articles 40000 --revisions 1 --segments-per-node 4 --rate 900 --deaths 1 --seconds 80 --warm`, with the fitted noise, in the dev profile. The eight cores also ran other work, so the shares on time mean little. Each row is one run.

| | the fastest receiver while copies ran, Mbit/s | copied in all, MB | whole after | on time |
|---|--:|--:|--:|--:|
| the old rule, and the old windows | 2 to 5 | 37 | not in 70 s | 74.4% |
| this rule, and the old windows | 9 to 30 | 101 | not in 70 s | 74.4% |
| this rule, with [standing queues](standing-queues.md) and [reads that ask five](asking-all-five.md) | 8 to 49 | | 27 s | 93.1% |

## What is left

- In the model, a lone copy keeps a queue of 16 ms on a link of 25 Mbit/s, where the old rule kept none and got 6 Mbit/s in place of 15.
- Copies of many nodes that fill a link between two sites can keep up to 25 ms of queue there. That was not run.
- A group that lacks a second copy gets no larger share, the durability table still assumes 58 Mbit/s, and nothing has run on separate machines.
