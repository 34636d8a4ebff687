# A forgotten ancestor passed for a rival

**Who found it.** A model testing splits and merges at 363cd6d6.

**How it showed.** A member was stopped while an empty range was split into 1,000 segments and merged again. On its return, status said that two
groups held all keys. If two such members returned, and a third on an old disk, the live group halted and no read was answered.

**The cause.** A pedigree dropped all but 4,096 ancestors and still counted as whole, so "not found" meant "of another line". The same held when
all members had sent their parts and none had the whole.

**The fix.** A pedigree has an entry for its gap, with the hour up to which ancestors may be missing. It denies only views that were proposed
over an hour later. That holds for claims, for answers to a returning member and for the plan of a recovery. A stored pedigree of 4,096 entries counts as cut.

That alone would leave the absent member waiting for a person. So a view that evicts or suspends a member marks its six named ancestors, and 1,024
marked ones are kept beyond the latest 4,096. The gap and the mark fit into the stored shape, so no folder is converted.

**What was rejected.** The highest epoch dropped is no useful bound, since after a merge with a busy neighbour it covers all of a quiet segment's views.
To let no full pedigree deny anything would blind every old ring.

**The tests.** `members_that_have_missed_more_views_than_a_pedigree_holds_rejoin` and `a_forgotten_view_is_no_rival`. The model `descent` no longer
excuses an alarm after a pedigree was lost. It has no hours and no cuts, and its four views are too few to show the old mistake.

**The cost.** A full pedigree is up to a quarter larger. Of two real lines, the higher goes on if the lower's view is as old as the gap; the lower
stops, keeps its data and calls for a person. A disk that was copied in a forgotten view, from which nobody was missing, still needs a person
(`a_disk_from_a_forgotten_view_rejoins` is expected to fail).

## Two attempts for a disk from a forgotten view

In both, a member whose pedigree does not reach back answered as if the view were an ancestor, so that the disk [compared its copy](forgotten-promises.md).

| the disk gives way | result |
|---|---|
| Unless the group denies one of its versions | It rejoins. But so does the rebooted member of a real rival, whose acknowledged write is older than the history (`a_rival_keeps_its_write_against_a_line_that_has_forgotten_those_times`). |
| Only if the group still has its newest version | The rival keeps its write. The old disk rejoins only if that key was never written again. Otherwise it now claims to be a second line, which it did not before. |

Neither was kept. Once the key is overwritten, the old disk and the rival hold the same and get the same answers, so only a pedigree without a bound could tell them apart.
