# `torc join --replace` pointed a node at an empty folder

**Found by** a model testing the operator's tools at 363cd6d6.

**How it showed.** A donor had moved the data and changed `data` in the settings. After `--replace` the node started empty.

**The cause.** The command always wrote the default folder.

**The fix.** It keeps the earlier setting, and checks the invitation against that folder.

**The test** is `a_data_folder_that_was_moved_by_hand_outlasts_a_replacement`.
