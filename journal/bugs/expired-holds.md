# A revision that had expired could be held

**How it was found.** On real processes, `POST /hold` answered 200 for a revision that every read refused. The ring then kept all later versions for five minutes.

**The cause.** A hold was compared only with compactions, and not with the two other ways in which history ends: age, and a recovery that may lose writes.

**The fix.** A new hold is refused unless its revision is within `--history-secs`, or an older hold has kept it. The node also reads the request's key at that revision, which shows a history that a recovery has ended.

To go by that read alone would not do. An idle segment stops collecting, so a key there can be readable at a revision that the rest of the ring has lost. And the node keeps old versions before it reads, so that a slow read costs no history.

**The cost** is that a hold is refused for a revision that an idle range could still have served.
