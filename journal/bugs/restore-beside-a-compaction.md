# A restore failed if it lost its link while a client compacted

**Found** by a model testing [the fix for writes that ran twice](writes-of-a-dead-restore.md), which had caused it.

**Cause.** A command that has lost an answer together with its lease looks the write up in the ring's history. It did so with a watch and reads of the past, which `Compact` forbids.

| option | why it was or was not taken |
|---|---|
| Take a hold, as a backup does. | A hold cannot be ended early. For five minutes after every restore, `Compact` would refuse nothing, against promise 35, and a bulk delete would give no room back. |
| A long lease for the receipts, and a short one as the fence. | It needs a new header, and a killed command leaves a lease behind for minutes. |
| **Read the changes regardless of compactions.** | Taken. `Compact` deletes nothing, since versions go only with age. |

**Fix.** The command asks `POST /changes`, which has got a field for that. It looks for one revision that has all the write's effects. That is more exact than before, when it compared the keys' state at each change.

**Test.** `such_a_write_is_found_although_a_client_compacts`.

**Cost.** None was measured. A command that is cut off for longer than the history still fails rather than guess.
