# Faults that were found, and for which no fix has been tried

Models testing 3df282f5 and the fixes after it showed these on real processes. Each repeated, and passed without its trigger. The causes come from reading, and none has a test in the repository yet.

| what was seen | the likely cause | a likely fix |
|---|---|---|
| 12,000 transactions a second of the form `If(mod(k) != 0).Else(put k)` were not refused, and at most 9% of other pages were answered. | `Transaction::fronts` looks only at the success branch, so the request takes no place in a window. | Take the fronts of the compares and of both branches, at every level. |
| Of 300 named puts of 200 KB a second over links of 100 Mbit/s, none succeeded after 20 s. Without names, 20 a second did. | `puts` in `request/permit.rs` does not look into a `Record`, so there is no permit and no upload window. | Use all operations, and drop the uploads of requests that have ended. |
| 4,000 stale reads of 30 KB a second left 4 to 33% of other pages answered. | `AdmissionQueue::admit` lets them in without a window. | Give them a window of their own. |
| With syncs of 200 ms, one lease of 2 s made an idle gateway refuse 11 of 12 grants. | `watch_backlog` takes one slow renewal for a backlog. | Count only waits that the number of renewals has caused. |
| An interrupted first `torc up` and a reboot left a folder that never served. | The founder takes its folder for a copy, and `up` tolerates the refused `torc found`. | Have `up` empty folders that have never belonged to a ring. |
| `torc recover` still saw nothing to recover within a second of the faults. | The members had heard each other lately. | Wait for a heartbeat, as `safe-to-stop` does. |
| `torc safe-to-stop --endpoint localhost:2379` says yes for a gateway. | Only the default's own spelling is refused. | Say in the answer that it is a gateway. |
