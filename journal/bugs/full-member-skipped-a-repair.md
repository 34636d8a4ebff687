# A full member that restarted skipped a repair for good

**Found** by a model reading the code at 6ae10142.

**How it showed.** In the model of pulls, a full member that had missed `torc verify --repair` ended its catch-up without the repaired key. As a voter it would never have fetched that.

**Cause.** A full member whose disk has kept everything may put values off, since anti-entropy brings them later. The same excuse let it skip the pass for a missed repair, whose rows lie below its cursor.

**Fix.** It makes the pass like any learner, and may use a learner's 2 MiB of the reserve for it.

**Test.** `a_full_member_does_not_catch_up_without_a_repair_that_it_has_missed`.

**Cost.** One that has missed a repair and lacks more than that has no vote until it has room. To leave out the rows above its cursor would keep the vote, but others would take its copy for a repaired one.
