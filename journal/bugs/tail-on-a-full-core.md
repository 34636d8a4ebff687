# A tail that stayed on a full core

## The problem

[On 400 machines](../decisions/whole-site-on-three-cores.md), a replica of the hot tail stayed on a node with 59 seats, which used 0.94 of its core and had its window narrowed throughout.

No simulated day could show that, since nodes were never told what share of a core they used. With `--real-cpu` and `--starved` they now are.

## The causes

These reproduce the symptom. That they were the cause on the real machines is inferred.

1. Where all nodes hold a share, every candidate has the same [handicap](../decisions/hosts-of-the-tail.md) as the host, so only a lower capacity moves the tail. A busy member lost capacity if it waited for its core, or if its packets were far later than the others'. One whose core is only too slow did neither.
2. A host gave its other seats away three at a time. It also saved up the price of each move first, and lost that when the offer was declined, as about a third were. By the defaults, 55 seats would take ten minutes at least.

## The changes

**A member that is overloaded and 80% busy loses capacity,** if most of the others are 15 points less busy. On 15 full nodes, one or two members got cores that were 2.5 times as slow. They ran at 100% with narrow windows, and still had their seats after 40 s. Now two such members have lost them within 16 s, and their successors stay. Few pages were late either way, since the other three were a majority.

Overload alone was not made enough. The members of a tail that is simply too busy take turns at being overloaded, so it would tour the ring.

**A host that uses over half of its core offers sixteen seats at once, and pays no price.** These are the seats that the five hosts still had after 76 s, of 56, on 45 full nodes where a seat takes about 20 s to copy. Each is one run.

| | seats |
|---|--:|
| before | 44 |
| no offers to nodes that are copying | 44 |
| that, and sixteen at once | 42 |
| no price | 28 |
| **no price, and sixteen at once** | 10 |
| all three | 11 |

Sparing the nodes that copy cut the offers from 683 to 227, and gained no time, so it was left out. Hosts with time to spare keep the old pace, since 80 copies at once would be felt in a small ring. Both stories are in `testing/sim/tests/tail_members.rs`.

## Wrong guesses

- That two slow members hid each other. One alone stayed too.
- That the limit of three, or the hosts' all choosing the emptiest node, held the moves back. The price did so first.

## What stays

None of this has run on real machines, so what the 80 copies cost clients at full size is not known. The sequencer still sheds its seats at the old pace, and on 396 simulated nodes it [does not stay on one machine](../decisions/simulated-days.md#where-the-misses-are).
