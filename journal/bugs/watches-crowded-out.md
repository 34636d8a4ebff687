# New watches of a lost range kept out those of healthy keys

**Found by** a model testing the clients' side at 363cd6d6.

**How it showed.** While 3,000 watches from now of a range without a majority waited at a gateway, watches of healthy keys on other connections took up to 9.5 s to be created.

**The cause.** A node lets 256 watches find their beginning at once, and each of those kept its place for five seconds.

**The fix.** One that has waited for a second marks its segment as stalled, and moves to a second set of 256 places. Further watches of that segment compete only for those. A fixed share for each segment would have slowed a healthy crowd, and four lost segments would still have taken everything.

**The test** is `new_watchers_of_a_lost_segment_keep_out_none_of_a_healthy_one`.

**The cost.** In the first second of such a crowd, the others still wait.
