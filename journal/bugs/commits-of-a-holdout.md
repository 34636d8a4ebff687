# A ruling for a holdout did not bring its commit back

This is one of [several bugs](forgotten-promises.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**A commit that was only accepted.** The member held out for it, but a ruling for that member did not bring the write back (`a_holdout_keeps_a_commit_that_it_has_only_accepted`). Its watchdog asked the real line for the outcome, which could only say
aborted or forgotten. And the nodes that the ruling seated still knew how far the real line had collected its records, and passed that on. Now such a commit stays undecided until the node has one line again, which is always safe.
The new members begin without that timestamp, like nodes that never had the range. The cost is that the transaction's locks on that node last until the ruling, [except in a healthy segment](two-outcomes-in-one-segment.md). [Its parts on other nodes can still be dropped](parts-of-a-disputed-commit.md), as `torc recover` warns.
