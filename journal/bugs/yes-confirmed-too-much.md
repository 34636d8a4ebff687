# `--yes` confirmed later rounds, and slow nodes were put out

Models reading the journal and testing recoveries at 363cd6d6 found this. A signer that was silent for ten seconds was left out. If that lost no more, nobody was asked, and two live nodes exited
without ever having been named. If it lost more, `--yes` agreed.

**The fix.** Consent now covers the losses and the silent nodes that were shown, and nothing else. `--yes` answers only the first question. Since it cannot be asked again, it waits 30 s for a node that
has answered before, and then stops. If no plan has gone out it releases the ring. Otherwise a slow node gets its share from its peers when it is back.

**The cost.** If a signer really dies, a script has to run the command again, and that node's ranges wait until then.

**The tests** are `yes_waits_for_a_slow_node_and_does_not_put_it_out` and `yes_does_not_confirm_that_a_further_node_is_out`.
