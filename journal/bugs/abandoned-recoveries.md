# An interrupted `torc recover` left the ring paused

The manual admitted this, and a model listing the bugs at 363cd6d6 counted it as one. A sealed node could not know whether a plan had been issued, so only a second command could end the pause.

**The fix.** A seal names one run of one signer as its arbiter, usually the operator's own node. The whole plan goes there first, and to the others only once that has installed it. If the arbiter gets no order for 30 s,
it releases the seal, and can never install its plan. The timer only chooses between two safe ends. Sealed nodes ask the arbiter and their peers, and so get either their share or the release.

Only that very run may do either. A later one may be on an old copy of the disk, which the model `a_seal_is_either_released_or_installed` refutes in both directions. A vote among all signers would survive the
arbiter's death, but they do not know who has signed, and a majority of them need not be alive.

A sealed node also ignored SIGTERM for ever. It now stops after a minute without orders.

**The cost.** The pause is longer by one node's restart. If the arbiter dies or restarts together with the command, or a signer dies before its groups have merged, the command must still be run again.

**The tests** are `the_nodes_call_off_or_finish_a_recovery_whose_command_has_died`, `a_plan_that_comes_after_its_seal_was_called_off_is_installed_by_nobody` and `a_sealed_node_that_is_told_to_leave_does_not_wait_for_ever`.

## When the arbiter died with the command

That is the likely case, since the two usually share a machine. A seal now also names a *deputy*, at another site if there is one, which may release it in the same way. The command dismisses the deputy, and waits for that
very run to say so, before the arbiter gets the plan. So a plan needs both, and a release only one. If the deputy dies or restarts first, the command takes a new seal. The model refutes a plan that does not wait for the deputy,
and one that believes a later run of it.

The pause is one round trip longer. The command must still be run again if both runs end, as in a power cut, or if it dies with the arbiter between the dismissal and the plan. No rule removes the last such window: a restarted
node may be on a copy of its disk from before it installed the plan, so only an operator can give up what may have followed.

The tests are `the_nodes_call_off_a_recovery_whose_arbiter_has_died_with_its_command` and `a_recovery_goes_on_if_its_deputy_fails`. `the_nodes_call_off_a_recovery_that_a_power_cut_has_ended` is expected to fail.

## After a power cut

A restarted arbiter may not release its seal. But it may do what the operator would, since a new round is safe whatever an earlier one has done. So the arbiter stores what the operator has agreed to lose and to put out. If it is sealed and has had no order
for 45 s, it runs the procedure itself, and declines any plan beyond that consent. It stops if a node shows that the seal was released. That replaces the expected failure above.

The tests are `the_nodes_finish_a_recovery_that_a_power_cut_has_ended` and `they_put_out_no_node_that_the_operator_has_not_given_up`. The cost is one row on one node. If the arbiter or another signer stays dark, that is a further loss, and still needs the command.

A model testing that fix found that it does not finish a recovery with `--folders-were-moved`, in two runs of two. That is [fixed](moved-folders-after-a-power-cut.md).

## When a further node stays dark

`a_ring_goes_on_although_a_power_cut_has_ended_its_recovery_and_one_node` still fails. There are two ways out, and neither is safe.

- **Go on without the dark node.** That puts out a node which the operator has not given up.
- **Call the seal off if no node that answers has the plan.** This was built, and made the test pass. But the arbiter may be on a disk from before it handed out the plan. When the dark node then returned with it, released signers were put out
  (`they_do_not_call_off_a_seal_whose_plan_a_dark_node_has`). It was undone.

The second would not even spare the operator the command. After a power cut, a group with a dark member waits for it in any case (`that_ring_would_wait_without_a_recovery_too`), and the range for which the recovery was begun would still be down.
Only the other ranges would gain. To make it safe, a plan would have to be on more disks than may be old before anybody installs it, which is another round and another row. That was not built. The model `era/resumption` refutes both ways.
