# Leased keys can exceed what one commit carries

**Found by** a model checking a record against the promises at 6098d45e. The manual stated both limits, but promises 36 and 47 have no exception.

**How it shows.** A lease of 6,000 keys of 4,000 bytes ended in over 20 transactions. A request of 7 MB that gave 60,000 keys another lease was refused as too large, without effect.

**The cause.** A commit carries at most 24 MiB. It names a leased key up to four times: as a read, as a write, and in the lists of its leases.

**Why it is open.** The promises' largest cases need 160 MiB and about 40 MiB. A replica holds a commit in memory and gets it in one packet, so on a link of 100 Mbit/s the first would take over a minute to reach five replicas, against promises 5 and 45.
The lists could name keys by a digest, but a lease could then not find its keys. A key could count as deleted from when its lease is closed, but every read of a leased key would then need the leases' range, against promise 86. None of these was built.

**The test** of the second is `the_largest_request_can_give_its_keys_another_lease`, which is expected to fail. The first is now [refused](long-keys-of-a-lease.md).
