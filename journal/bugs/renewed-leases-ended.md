# Leases that were renewed on time ended

**Who found it.** A model testing suspected losses at 363cd6d6.

**How it showed.** In three ways, each against promise 46.

- Another client's burst of puts filled a node's link of 100 Mbit/s. All 20 leases that were renewed there ended, and a lock passed on.
- A node got 5% of a core, and lost most of 5,000 leases.
- Three of five nodes paused for two seconds near a lease's end. That failed a renewal, but no scan noticed, and the lease did not get its minute.

**The cause.** A node said that its renewals were behind by writing the row `renewal-backlog`. That was an ordinary commit, which waited in the same window and on the same link as the renewals. It also began late:
a slow renewal counted only after it had succeeded, a shed one after a second, and one that failed not at all.

**The fix** replaces that row, which [erred the other way too](one-node-kept-every-lease.md). A node notes each request as it reads it (`crates/leases/src/backlog.rs`). While one has waited 200 ms, it reports the lease again and again
to the replicas of the lease's own row. After one has failed or been given up, it reports until a majority confirms, for a minute at most. A report passes no window, takes no lock and no sync, and uses the connection for
heartbeats when the main one is backed up. Each scan asks a majority about the leases that have used half of their time. Renewals also have a window of their own, of 16 transactions, since a client's library gives a lease up
by its own timer if they get no answer.

| option, none of them built | why not |
|---|---|
| Only let renewals pass the windows. | It does nothing for a starved node or a short outage, and a flood of renewals must still be shed. |
| A flag in every packet, like the holds. | It would still speak for all leases. |
| Report to the replicas of the `renewal` row, which do the counting. | That row's key has the TTL in it, which a node learns only by a read that may be what is stuck. |
| Report without the client's rights. | A client could then keep another's lease by sending renewals and giving them up. So reports carry the rights, and the scan checks them. |

**The tests** are `only_the_lease_whose_renewals_are_behind_is_kept_and_it_has_its_time_afterwards`, `an_outage_too_short_for_the_scans_does_not_count_if_it_fails_a_renewal`,
`a_client_that_may_not_renew_a_lease_does_not_keep_it`, and those in `crates/etcd-api/src/renewal_backlogs.rs`.

**The cost** is two new requests between nodes. A waiting lease takes about ten bytes to each replica, up to five times a second. A renewal that was refused now prolongs its lease.

**What stays.** Reports are kept in memory. One is lost if a majority restarts or is replaced before a scan asks for it, and its renewal no longer waits. A renewal that arrives in a lease's last quarter of a second, and
then waits, may be reported too late. A request that lies unread behind 131,072 others of its stream is not reported, although the old row covered it.
