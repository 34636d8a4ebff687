# The headers of `Observe` went backwards

A model that checked a record of 3df282f5 against the promises saw this in 2,304 of 6,603 answers. The header had the leader's `mod_revision`, which for a candidate that had been waiting is a revision at which another led.

The observer now keeps, with each leader, the revision of the read or the change that showed it. `an_observer_is_given_revisions_at_which_each_leader_led` shows it.
