# One read after 44 drops took replicas to 2.5 GiB

**Who found it.** A model following up earlier leads at 363cd6d6.

**How it showed.** A queue was trimmed by 44 drops, and one transaction then read it in 1,000 ranges. Each replica built a reply of 2.3 GB, and the call failed.

**The cause.** Overlapping drops are kept as pieces. A reply had one tombstone for each piece, each of its timestamps and each slice, and none of them counted against its budget.

**The fix.** A reply has each piece once, whole and with its latest timestamp, which hides all that the earlier ones do. The reader already applied every tombstone to every slice. Pieces count
against the reply's bytes, and to pass one counts as work even if it is resolved. A slice still brings all its pieces, of which a segment has a limited number.

**The test.** `a_reply_to_many_reads_of_a_trimmed_queue_stays_small`, whose reply had 90 MB before.

**The cost.** Many ranges over many drops may take several rounds.
