# An interrupted `torc recover` left the ring paused

The manual admitted this, and a model listing the bugs at 363cd6d6 counted it as one. A sealed node could not know whether a plan had been issued, so only a second command could end the pause.

**The fix.** A seal names one run of one signer as its arbiter, usually the operator's own node. The whole plan goes there first, and to the others only once that has installed it. If the arbiter gets no order for 30 s,
it releases the seal, and can never install its plan. The timer only chooses between two safe ends. Sealed nodes ask the arbiter and their peers, and so get either their share or the release.

Only that very run may do either. A later one may be on an old copy of the disk, which the model `a_seal_is_either_released_or_installed` refutes in both directions. A vote among all signers would survive the
arbiter's death, but they do not know who has signed, and a majority of them need not be alive.

A sealed node also ignored SIGTERM for ever. It now stops after a minute without orders.

**The cost.** The pause is longer by one node's restart. If the arbiter dies or restarts together with the command, or a signer dies before its groups have merged, the command must still be run again.

**The tests** are `the_nodes_call_off_or_finish_a_recovery_whose_command_has_died`, `a_plan_that_comes_after_its_seal_was_called_off_is_installed_by_nobody` and `a_sealed_node_that_is_told_to_leave_does_not_wait_for_ever`.
