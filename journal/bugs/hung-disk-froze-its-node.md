# A hung disk froze its node after 64 MiB of writes

**Found** by a model that read the journal for admitted faults at 363cd6d6.

**How it showed.** One member's syncs hung while the others took large puts. It stopped answering its own clients, whose requests need no local disk.

**Cause.** It went on taking its groups' writes into memory. The store bounds those by making the writer wait, and that is the node's only thread.

**Fix.** Once a sync has hung for two seconds with over 24 MiB behind it, the node ignores requests to its replicas and pulls nothing. To the protocol that is a lossy network. While a sync is under way the store lets
192 MiB pile up, as it did for bulk files, so that two seconds of writes fit.

**Test.** `a_node_whose_disk_hangs_serves_its_clients_however_much_is_written`.

**Cost.** Up to 128 MiB more on a node whose disk is late. One that gets over about 45 MB of values a second still reaches the store's bound before it calls the disk hung. A shorter wait would drop requests on disks that are only slow.

## Faster writes outran the two seconds

That test failed once at `ba9b2b15`. With the waits of a commit removed, a single client wrote more than the 45 MB a second above, so the store reached its bound before the disk counted as hung. The timer and its count of bytes are gone. The store now says when 128 MiB of its 192 wait behind a sync, by its own measure of memory, and the node then ignores those requests. Neither the rate nor the size of the rows matters any more. A node whose disk hangs under slow writes holds up to 128 MiB, where it held about 48.

`a_node_whose_disk_hangs_serves_its_clients_however_fast_it_is_written` has eight writers. The simulator's random runs never wrote enough to reach the old rule. Now the store says so in every hang of over five seconds.
