# An outage of the leases' own rows counted

**How it showed.** The segment with the `lease/` rows had no majority for 15 s, while that of the `renewal/` rows served. No renewal
got through. Within half a second of its return, up to 20 of 20 leases of 10 s were gone, although their holders were alive.

**The cause.** A renewal needs both rows, but the countdowns ran for as long as the `renewal/` rows could be read.

**The fix.** After each scan, the node reads a sample of the `lease/` rows (`crates/leases/src/reach.rs`), and treats it as an outage
for the leases around those that it cannot read. Counting all the rows was the simpler way. But that reads the long leases as often as
the short ones, and lets one segment stop the expiry of all.

**The test** is `a_lease_does_not_age_while_its_own_row_is_out_of_reach_but_others_do`.

**The cost.** Each scan is followed by one read of up to about 290 rows, which delays the end of a lease by a round trip. When such
an outage begins, the leases in healthy segments may get their time again, once or for some seconds.
