# Machines that an old recovery gave up halted the live group

A model testing the upgrade from disk format 10 at 363cd6d6 found this. Three dead members booted with the rest after a power cut. Their range halted, and stopping them did not help.

Their view is marked as given up, which made it a rival like any other, and a majority of a rival halts a group. But the operator had chosen already. A group now ignores claims for a view that its pedigree marks as given up,
or that comes from one. Its own claims still halt the others, which keep their data. If both sides have had such a recovery, both halt as before.

The test is `only_the_side_that_an_operator_has_chosen_has_given_the_other_up`. It checks the rule alone, since the simulator cannot make views of disk format 10. It costs nothing.
