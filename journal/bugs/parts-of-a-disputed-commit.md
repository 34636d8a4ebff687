# A disputed commit was kept only in part

A commit is *disputed* if a member has accepted it, and [holds out](forgotten-promises.md) against a line of views that has never heard of it. A reading of the code suggested that its other parts could be dropped meanwhile.
The stories in `holes/disputed_commits.rs` show two ways.

**The holdout gave up a part itself.** A rebooted member compared an accepted commit only in the segment with its record. In another segment that had gone on without it, it found nothing to ask for, gave way, and deleted the intent.
It now asks there too, under the same rule: only for a commit that is later than the promises, which that of a mere old copy cannot be. The test is `a_rebooted_member_holds_out_for_every_part_of_a_commit_that_it_has_accepted`.

## What stays open

**A healthy segment drops its part if it asks the other line**, and serves without it. A later ruling for the line that has the commit then keeps only the rest
(`a_ruling_keeps_a_whole_commit_that_the_other_line_has_called_aborted`). If nobody has asked by the time of the ruling, all of it is kept (`a_ruling_keeps_a_whole_commit_of_which_nobody_has_asked_the_other_line`).

No rule can prevent this if the abort comes before the lines meet. Until then, the healthy segment and the line that it asks see just what they would if the holdouts were really lost. In that case the recovery has to free the locks,
and an abort is the only outcome that it can give. From then on clients read the healthy segment without the commit, so it cannot be brought back there. Nor can it always be taken back in the kept line, where clients may have read it.

A second reading of that argument found two limits to it. Neither gives a fix.

- In the story the lines have met before the abort. A line that knew of a holdout could refuse to abort what it has never heard of. But that would stop every recovery of a dead coordinator's transaction in a range that is
  promised to go on serving, and a real partition mostly lasts far longer than the seconds after which the healthy segment asks.
- In the story nobody has read the kept part, so the ruling could drop it too. But the kept line cannot know that of a commit which it has applied, and later writes may rest on it. To store the dropped part again at the ruling
  would change revisions that clients have read, or overwrite writes that were made in its absence.

The same holds for a part in a disputed segment whose holdouts are not among the commit's managers, since they know only of an intent. `torc recover` warns of this before it asks for confirmation.
