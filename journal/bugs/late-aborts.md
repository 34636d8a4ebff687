# A delayed abort of an overruled line was taken after the ruling

**How it showed.** A node had learnt from one line that a commit was aborted, and its packets were held up. An operator kept the other line, which had acknowledged the commit. The packets then arrived, and the kept line lost the write.

**How it was found.** It was found by reading the code, and then brought about in the simulator.

**The cause.** A holdout refuses such an abort only while it is outranked, and the ruling ends that. `Decide` and `Finished` do not say from which line their outcome has come.

**The fix.** A node whose replica of the anchor knows of a ruling takes neither an abort nor a `Finished` for [a transaction that began before it](../../docs/design/commits.md). It asks the kept line itself.
A finisher on such a node stops if its outcome is from before the ruling. To ignore a message is as safe as to lose it.

**The test** is `a_late_abort_of_an_overruled_line_is_not_taken`. It failed before.

**The cost.** The records and locks of the transactions that were under way at a ruling last some seconds longer, since each manager recovers them for itself.
