# A lease lost its grace when most of its replicas restarted

**Who found it.** A story that was written to guard [another fix](a-minority-kept-a-lease.md).

**How it showed.** A renewal failed and was reported. Three of the five replicas then restarted one after another, and the lease ended as if nothing had been reported.

**The cause.** Reports are kept in memory, and a scan asked any majority.

**The fix.** A replica says for how long this run has had its seat. If that is under a minute, the scan asks the other members too.

**The test** is `a_report_counts_although_most_who_have_heard_it_restart`.

**The cost.** For a minute after a change, each such question takes a second round.
