# A power cut just after the first seals left the ring paused

## The problem

The story `the_nodes_finish_it_after_a_power_cut_at_any_step` began to fail when a change of placement gave it other random numbers. The command had sent its seal to all nodes at once. The power failed before the arbiter had synced its own, and three other nodes signed after their restart, from orders that were still on their way.

Only the arbiter stores the operator's consent, so only it can [finish a recovery by itself](abandoned-recoveries.md). It knew of no seal. The runs that could have released the seal had ended, so the three stayed paused until somebody ran the command again. Nothing was lost.

## The options

| option | verdict |
|---|---|
| Give the consent to every signer | All of them would resume at once, and overtake each other. Not built. |
| Let a signer release a seal that the arbiter does not know | The arbiter's disk may be an old copy, and then the plan may have been installed. Not built. |
| Send the seal to the others only once the arbiter has answered | Chosen. An answer follows a sync, so whenever any node is sealed, the arbiter's disk has the seal and the consent. |

The ring's pause grows by one round trip and one sync for the arbiter alone, and by nothing for the others. The story `so_they_do_if_the_arbiter_has_the_slowest_disk` needs no luck to reach this.
