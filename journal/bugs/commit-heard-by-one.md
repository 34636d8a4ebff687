# One member has stored a commit that a recovery then aborts

After a plain recovery the replicas no longer differ for good, but [a part of this bug is open](#what-stays-open).

**How it showed.** A transaction wrote two segments and committed. One member of the healthy segment stored its write, and was paused. The coordinator and the three managers that had accepted the votes were lost for good.
After `torc recover`, the new managers had never heard of the transaction, and the other members of the healthy segment took their abort. The paused member came back with its version, and the replicas differed for good.
No second line of views is needed. With two lines, the same follows if a member hears of the commit before the ruling, or takes a delayed abort while [the kept line announces it](two-outcomes-in-one-segment.md#a-member-that-had-missed-the-abort).

**How it was found.** It was found while fixing the neighbouring case, and then brought about in the simulator.

**The cause.** Anti-entropy only adds versions, since every stored version has committed. A recovery that gives up a majority of the managers can take that back.

**The fix.** A member that takes an abort from a line which has given up writes since the transaction began first logs a doubt for each key. It then [audits the key](../../docs/design/commits.md) in every view,
and hands the doubt to each member, so that one which is replaced and returns with its copy is compared too. If two members have resolved that time and differ, an ordinary transaction writes the key anew. Nothing deletes a version, and a majority validates
the write, so it cannot undo what a majority has stored. A ring that has never given up writes has no doubts. The model `audit` refutes three weaker rules. It leaves out changes of view.

**What was rejected.** To write every such key anew without comparing would give watchers a false event for each transaction that was under way.
The canvass was modelled with the two schedules that have two lines, and the model `canvass` refutes it in both. The member stores the write when nothing has gone wrong yet, so no rule for late outcomes can reach it.
Three other ways were worked out on paper, and not built.

- The members could agree on each outcome before any of them stores it. That is a further round for every commit.
- After such a recovery, an abort could wait until every member of the segment has said that it lacks the write. A member that is down would then keep the locks in place, and if it is replaced, it may later return with its copy as a head start.
- A member could take a version back when it pulls from one that has resolved that time without it. That would end the difference, though not the reads before the pull. But it lets ordinary anti-entropy delete committed data,
  so a mistake there would endanger rings that have never lost a majority.

**The tests** are `a_member_that_alone_has_heard_of_a_commit_agrees_with_its_segment_after_a_recovery`, which failed before, `a_key_that_one_member_has_overwritten_is_restored_although_the_others_have_restarted`,
`a_doubt_outlasts_the_members_that_have_noted_it` and `a_key_in_doubt_is_left_alone_if_no_member_has_the_commit`.

**The cost** is listed [with the others](cost-of-the-fixes.md). The request `Audit` and the rows of the doubts are new in the formats.

## Reads before the audit has ended

**How it showed.** The member serves as soon as it is back, and the newest version among a majority's answers wins. So reads could show its version until the audit had ended. A delete could find its tombstone and write nothing,
and the audit then put the key back. That showed on real processes, for 203 of 340 deletes, and reads differed for 28 s with 5,000 keys in doubt. Before the audit existed, such keys came and went for good.

**What was tried first.** A member with an unsettled doubt declined every read that covered the key. But an audit ends only once all the members have answered, so one absent member made the key unreadable, and every listing over it.
Seven stories of `disputed_commits` failed for that reason.

**The fix.** Such a member answers `InDoubt`. The reader then asks all the members for all that they have, and waits for a majority that shows the same live versions, since the audit keeps a state that a majority has.
The tests are `a_member_that_alone_has_heard_of_a_commit_does_not_show_it_before_the_audit` and `an_audit_does_not_undo_a_later_delete`, which failed before, and `a_key_in_doubt_stays_readable_while_a_member_is_down`.
No model covers this rule.

## What stays open

- Members that held no lock hear of a doubt only when an audit gets to that key. Two of them and the member with the version make a majority that knows of no doubt, so a read can still show the version, and a delete be without effect.
  The test is `a_majority_that_has_not_heard_of_the_doubt_does_not_show_the_commit`, which is expected to fail. To hand the doubt to a majority before unlocking has not been tried.
- Watches and writes that do not read first compare no answers, so they can see the version until the audit has ended.
- The version stays in that member's history, so a read or a watch from an earlier revision may show it. The new write is an event too, which repeats a value or deletes a key that was absent.
  The test is `a_commit_that_one_member_alone_has_heard_of_leaves_no_trace_in_the_history`, which is expected to fail.
- If two members have the version, two lack it and the fifth is down, neither state has a majority, and the audit waits for the fifth or its successor.
- A transaction that begins while its anchor already has two lines is not older than the recovery, so its abort leaves no doubt. Nor does one of two lines that no recovery has made. Writing the key again ends the difference then.
  The test is `a_member_that_alone_has_heard_of_a_commit_between_two_lines_agrees_with_its_segment`, which is expected to fail, and `a_write_ends_the_difference_that_two_lines_have_left` shows the remedy.
  In that story the coordinator's clock has to have leapt with the recovery. Otherwise the transaction seems older than the recovery, and the audit mends the key.
  Replicas differed in 5 of 11 runs on real processes, with only load, a partition and `torc recover --not-a-partition`. That build had no audit yet. With the audit, it showed in none of ten runs.
