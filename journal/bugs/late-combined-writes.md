# A write committed minutes after its coordinator had died

**Who found it.** A model testing transactions and the combiner at 363cd6d6.

**How it showed.** A combiner was paused with a write in its socket, and the write's coordinator was killed. Two minutes later the combiner went on and committed it, over a value
that a client had put meanwhile. The promise is an outcome within ten seconds.

**The cause.** Only the coordinator revokes a ticket. The managers refuse a commit that is five seconds old, but they see the batch's id, which is new.

A direct commit had the same hole. The managers' floor stops rising on an idle node, so prepares that the network delivered late could still commit.

**The fix.** Once a batch is locked, a write whose ticket is three seconds below the replicas' proposals is given back. The combiner's own clock would not do, since it stands still in a
pause. The managers also raise their limit on an idle node, without logging it. Both only refuse more, which the models already allow at any time.

**The tests.** `a_write_does_not_outlive_its_coordinator_at_a_paused_combiner` and `a_put_whose_prepares_arrive_ten_seconds_after_its_coordinator_died_does_not_commit`.

**The cost.** A write that has waited three seconds for its batch goes back to its coordinator, which sends it again.
