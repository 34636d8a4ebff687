# A client that renewed 25,000 leases on time lost half of them

**How it was found.** One Go client kept 25,000 leases of 20 s alive on three real processes. After a minute 9,043 and 13,539 keys were left in two runs, for about 130 s of
the servers' CPU. etcd kept all. Of 20,000 leases that came due together, the last ended 20 to 26 s late.

**The cause.** Each renewal took a read and a commit. The stream fell behind, the scanners' reads still succeeded, and so they took the silence for the holder's. Grants went on all the while.

**Renewals share commits.** Those that a stream gets within 5 ms are divided by the segments of their rows, and each group of up to 256 takes one read and one blind commit. A lease that the read misses, or whose group
fails its condition, goes alone as before. Groups never cross a known border, or one dead segment would stop the renewals of healthy ones.

**A backlog counts as an outage.** Only the node with the stream knows of it: a renewal is shed, takes a quarter of its TTL, or the stream has been left unread while hundreds of different leases were under way. After half a second that node refuses grants. After a second it writes
`renewal-backlog`, and a scanner reads that row before it ends any lease.

| other idea | why not |
|---|---|
| Scanners pause whenever some peer is overloaded. | Among 400 nodes one always is. |
| Late renewals carry a flag in their rows. | The renewals that are stuck write nothing, and a short lease can wait behind long ones, whose rows another scanner reads. |
| Spare only the leases that were last renewed through the node that is behind. | When a node dies, its clients move to the others, and that is just when those fall behind. |

**The cost** is that one node with a lasting backlog keeps every lease in the ring, and so the locks of dead holders too. Late is the safe side. If the row's segment has no majority, leases end as if there were no backlog,
since healthy segments must not wait for it. A node that is too busy even to read its sockets reports nothing, and to its clients is as good as dead.

**Crowds end together.** When more than 128 leases come due in one scan, groups of 256 share the closing, the listing and the deletion. Leases with more than eight keys, and those of a group that fails, go singly.

**The figures** are from the same two programs, with the three nodes and the client on four cores of a busy machine. All 25,000 keys were kept in four runs, for about 57 s of the servers' CPU. With 12,000 leases of 2 s,
which is more than those cores can renew, grants were refused and the client lost no lease. The last of 4,000 that came due together ended 0.9 s late, where it had been 5.4 s. The last of 20,000 was 5.1 and 6.6 s late in two runs, which still misses promise 45.

**Promise 45 now gives a rate.** Merely reading 20,000 renewals takes 20 rounds between sites, so no tuning ends them within a second. The last of them was 4.8 s late on loopback, which is about 4,000 a second.
The promise says 300, which is what the simulator holds it to between sites: 1,000 leases in three seconds.

**A thousand now end within a second.** What was late in `a_crowd_of_leases_ends_within_a_second` were the ten leases with over eight keys. Their group only closed them, and they then waited for a second and a scan.
The group now deletes up to eight of those at once, beside the others. Larger crowds still take their time.
