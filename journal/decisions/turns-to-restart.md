# Donors who restart at the same moment

## The problem

The package restarts nothing, and told each donor to run `torc safe-to-stop` and then `systemctl restart torc`. The command took no lock, so everybody who
asked in the same two seconds got a yes. Waiting made that likelier: all who wait for a machine to be replaced are let go at the same moment.

A model tried it on 12 processes with about 18 segments. One node was killed and an empty one joined, and at once the other 11 asked and restarted. Each
stayed away for five seconds, while eight writers wrote all over the key space. There were three runs of each kind, on four crowded cores.

| | most nodes away at once, besides the dead one | a writer's longest wait | until all had restarted |
|---|--:|--:|--:|
| Asking without a claim, as before (`--dry-run`) | 6, 3, 4 | 6.5, 6.3, 0.4 s | 32, 67, 66 s |
| Asking with a claim | 1, 1, 1 | 0.6, 0.4, 0.4 s | 114, 117, 118 s |
| Two members restart without asking, in the moment in which a third dies | 2, 2, 2 | 6.5, 5.8, 6.2 s | |

## The options

Only the last was built.

| option | |
|---|---|
| A lock on a key, with a lease | An invitation may not touch keys. One lock would also have 400 donors restart one by one. |
| The node waits for its turn on SIGINT, or the unit does so in `ExecStop` | It would cover reboots too. But a stop is promised within a second, and a whole ring that is shut down would go node by node, replacing those that had gone. |
| A new signal, on which the node waits and restarts itself | It needs no timer. But the documented commands would still race, and the old binary cannot tell whether the new one can talk with the ring. |
| A flag in the node's report | That changes a packet, and a relayed report can be five seconds old. |
| **The command makes a claim at its node, and then looks for claims at that node's neighbours** | Chosen. Of two who do so at once, at least one sees the other and gives way. Nodes that share no segment do not wait for each other. |

The claim is only in memory, so the restart ends it, and from then on the missing voter keeps the neighbours waiting. If the node is never stopped, the claim
lapses after a minute. That timer decides who waits, and nothing about data. A claim is made by default, since the race is in what people already type.
The price is that a script which asks about each node without stopping any now needs `--dry-run`.

Each look asks every node of the ring, so a command that has long been waiting now looks less often, down to about twice a minute.

`needrestart` restarts services after an upgrade, on some systems without asking. The package now excepts `torc.service` from that.

## The test

`donors_who_restart_at_the_same_moment_take_turns` has five donors ask at once, with their invitations. It failed in both runs with the binary from before the change.

## Still open

- A restart or reboot without the command takes no turn. Two of those and a crash within seconds stop a range until one of them is back, as the table's last row shows.
- A stop that comes over a minute after the yes is not protected.
- It has not run with more than 12 nodes, under a real systemd, or with `needrestart` itself.

## A second question withdrew the first one's turn

A model testing `33e1484b` asked twice about one node, and made the second question fail. That withdrew the claim on which the first yes rested, so a neighbour got a yes five seconds later. The first fix withdrew only claims that were not there when the question began. A second reader saw that two overlapping questions could still do it, and that a failing question kept renewing the claim of another. Each question now has a claim of its own. `a_second_question_that_fails_leaves_the_first_ones_turn` shows it.
