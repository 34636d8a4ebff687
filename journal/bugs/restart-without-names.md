# A recovery ended nodes whose name or invitation had gone bad

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6, and by another that tested the guards.

**How it showed.** Two of three survivors advertised names that no longer resolved. They ran until `torc recover` restarted them, and then exited. The command went on without them, and an acknowledged write was lost. A cut-off invitation, which a running node ignores, did the same.

**The cause.** Every run repeated the checks of a first start, and any failure ended the process.

**The fix.** The file `SURROUNDINGS` in the data folder has the last address of each advertised name, and the invitation in use. Any start falls back on those. A node that restarts by itself prefers the kept invitation, since only a person may change the authority, and tries again for ever after any error of its surroundings. A restart by `exec` gets the text of the settings through its environment. A gateway without a folder keeps all this, and its revocations, in memory.

Keeping the values only in memory would have been simpler, but would not survive a power cut that also takes the name server.

A model testing this fix found that a node with a name server slower than a second never took up a new address. The lookup that notices a move now records it. That has no test in CI.

**The cost.** The data folder holds a copy of the node's secret key, readable by its owner alone and deleted when the node leaves. A start waits up to a second for each name that hangs.

**The tests** are in `crates/torc/tests/faults/restarts.rs`: `a_recovery_keeps_a_node_whose_names_and_invitation_have_gone_bad`, and one each for a kill and for damage.
