# Unequal donors

## The problem

A donor with 10 Mbit/s was swamped at half of peak, fell sick and was emptied. Without its load it looked well, so balance would have filled it again. A node had either a full share or none.

## The options

| option | why it was or was not chosen |
|---|---|
| A weight that the owner sets | Few owners know what their link and disk can do, and the defaults must work. |
| Measure the link and the disk, and weigh by them | A test of the link fills it. And the share that a machine can carry depends on the traffic: at night every machine is strong enough. Not built. |
| Lower the share while the node is slow | Chosen. It needs no new measurement, and covers the link, the disk and the processor alike. |

`--link-mbit` uses the same rule: a node whose calls take more than that counts as strained, and its copies get the rest. It is no hard limit, since delaying calls would only make them late.
Reads follow the seats, and a slow node is already asked last.

## What went wrong

At first the capacity fell by 30% every 20 s. A simulated node that could carry a third of a share was then still slow after two minutes, fell sick, and was emptied. After the first step it now
falls by half. A node of full size may not be able to give 15 GB away within those minutes, so it can still be emptied once. It is then refilled from below, a quarter at a time.
