# One gateway with a flaky link kept every lease in the ring

**Who found it.** A model testing clients and connectors at 363cd6d6.

**How it showed.** A gateway with one session lost its network for 2 s in every 15. An unrelated lease of 20 s, which nobody renewed, was still there after 91 s, and `torc status` said that all was well.

**The cause.** One slow renewal had the gateway write `renewal-backlog`, and that gave every lease its whole time again.

**The fix.** [Reports name their leases](renewed-leases-ended.md), and only those are spared. `torc status` has a notice while any lease has gained more than a second in this way.

**The test** is `only_the_lease_whose_renewals_are_behind_is_kept_and_it_has_its_time_afterwards`.

**The cost.** While a lease is in the second half of its time, each scan asks a majority about it.
