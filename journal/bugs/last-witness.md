# Copies from a time when the spares were away

**How it showed.** Both spares of a ring of seven were down for a while, and the members' disks were copied then. The spares came back, and the members were replaced one by one. Started on the copies behind a
partition, the five served their old data.

**The cause.** A node dropped silent witnesses after five seconds. The copies listed none outside the view, and so were those of a ring of five, which must start by itself.

**The fix.** A node counts the witnesses with which it started, or more if it has had more alive at once, up to the size of a group. Silence never takes it below that number, so one witness stays outside each of its views. That one goes when
another node comes in its place, when it leaves properly, or when an operator gives it up.

**The tests** are `copies_from_when_the_spares_were_away_cut_off`, `after_dead_nodes_were_replaced`, and the flaw `SilentWitnessesAreDropped` of the model `witness`.

**The cost.** A ring that has had a spare, and has shrunk to five nodes by deaths, needs one of the dead back after a power cut, or `torc recover`, which loses nothing. The stories in which a ring of eight loses
a site and then its power now demand that wait. This holds for a spare whose disk was wiped just before the power cut too, even if it runs again with an empty folder. Its new self knows nothing, and would
confirm a former group just as well (`a_spare_that_is_wiped_in_a_power_cut_is_still_awaited`).

**Why that cost cannot be avoided.** In one run the spares die for good, and some time later the five lose power and start again. In the other the spares are away for just as long, the five disks are copied at that moment, and the story above follows.
The five have the same disks and get the same packets in both, so they must either wait in the first or answer wrongly in the second. A ring is promised to start by itself once *all* its nodes run, and nobody has said that the spare is no longer one of them.

`torc status` names such a witness before any power cut. One `torc recover`, or a node that comes and leaves properly, ends the wait for good (`the_last_dead_witness_is_awaited_only_until_it_is_given_up_or_replaced`).
