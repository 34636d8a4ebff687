# `--give-up-older-data` also overruled the witnesses

A model testing the upgrade from disk format 10 at 363cd6d6 found this. A thin member and one on an old disk were left, and the command went on from that disk without a word.

A range had one kind of loss, and the worse hid the other. A loss now has its distrust of disks as a field of its own, which the guards and the consent both compare.

The tests are `a_loss_of_older_data_does_not_hide_an_objection` and `giving_up_older_data_does_not_overrule_the_witnesses`. It costs nothing.
