# A bulk file in a gap of another was lost

**Found** by a model testing membership at 363cd6d6, and again by one testing bulk files.

**How it showed.** One client loaded a file with `p/a` and `p/z`, and another one with `p/m`. Both were acknowledged. In about one pair of 150, with no fault, some nodes later called `p/m` absent, for good.
Status said that all was well. New members copied the gap, so after some leaves no node had the key. Two plain imports and a stalling node were enough too.

**Cause.** Anti-entropy had a shortcut. A puller named the files that it had ingested, and both sides hopped over those files' ranges in their buckets of the change index. That is right only while nothing else lies there.
A put took the file off the list, but a second file did not. So a replica that had not locked the inner file never heard of it, and raised its resolved timestamp past it.

**Fix.** The list and the hop are deleted, with the field of the pull that carried the list. Neither was ever stored. Unlisting overlapping files would have been one line, but it keeps a rule that every later kind of write must remember.

**Tests.** `a_member_fetches_the_files_that_it_has_missed_in_the_gaps_of_those_that_it_has` is the story. The workload of the random seeds and of the audit now follows each load of several keys with one that lies in its gap. With the fix taken out of 1a850301, seeds 56 and 79 of the first 80 find a replica that lacks such a file.

**Cost.** Anti-entropy compares a file's rows like any others: it reads their index entries, and sends 8 bytes for each to each of two sources. That is 2% of Tallgrass's mean row. The effect on a load's speed was not measured.
