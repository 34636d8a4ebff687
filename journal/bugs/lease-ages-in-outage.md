# An outage of the leases' own rows counted

**Where it was found.** In commit `fd46961`.

**How it showed.** The segment with the `lease/` rows had no majority for 15 s, while that of the `renewal/` rows served. No renewal
got through. Within half a second of its return, up to 20 of 20 leases of 10 s were gone, although their holders were alive.

**The cause.** A renewal needs both rows, but the countdowns ran for as long as the `renewal/` rows could be read.

**The fix.** After each scan, the node reads a sample of the `lease/` rows (`crates/leases/src/reach.rs`), and treats it as an outage
for the leases around those that it cannot read. Counting all the rows was the simpler way. But that reads the long leases as often as
the short ones, and lets one segment stop the expiry of all.

An even sample missed a segment with few of the scanned leases, so that a short outage of it still counted. The sample therefore has
the rows on both sides of every border that the node knows.

The scans are reads, so they would not notice if only writes were stopped, as they are under a cover whose root is down. A client's listing of
the keys that begin with a zero byte could ask for a cover of the store's own rows too. It now asks only for the client's keys.

**The tests** are `a_lease_does_not_age_while_its_own_row_is_out_of_reach_but_others_do`,
`a_short_outage_does_not_count_for_the_only_short_lease_of_a_segment` and `a_clients_listing_never_takes_in_the_stores_own_rows`.

**The cost.** Each scan is followed by one read of up to about 290 rows, and two for each segment of them, which delays the end of a lease by a round trip. When such
an outage begins, the leases in healthy segments may get their time again, once or for some seconds.
