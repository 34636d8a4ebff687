# Rival views of one epoch were taken for each other

[Two lines of views](../../docs/design/membership.md) can reach the same epoch, with members in common. Requests [name a view's digest](rival-gaps.md) for that reason, but four places still went by the epoch alone.
The first was found by reading the code, and the others during its fix, by looking at every comparison of epochs.

**A commit's writes could go to a rival.** The coordinator sends them to the members that have not locked them, if its cache still has the view that did. It compared only the epochs. A cache does not replace a view by one of
the same epoch, but it is emptied when it overflows, and may then be filled with the rival. One member of that would have stored a version which its group never had. The test is `a_rival_of_the_same_epoch_is_not_sent_the_writes`.

**A read could count members of two lines as one majority.** A member that is asked for a key in a view that has ended answers in its present one, and the call's id said only how many epochs later that was.
The id now depends on the digest too. The test is `a_read_that_goes_on_in_a_later_view_counts_no_member_of_its_rival`, in which a reader that reached no majority of either line used to get an answer.

**A read of several ranges could ask one view for its rival's keys**, if both began at the same key and the cache had the wider one for the keys that the other lacks. The test is `rivals_of_one_epoch_that_begin_at_one_key_are_not_grouped`.

**`torc recover` saw one group where there were two**, if they also had the same members. `--keep-group-of` then gave up no member, so the majority would have prevailed although a node of the minority had been named.
A node's report now has the digest of each of its views. The test is `groups_with_the_same_epoch_and_members_are_told_apart`.

**A ruling itself needs no digest.** Two such groups have no node in common, so at most one is a majority. A ruling for that one finds no quorum in the other, and a ruling for a minority asks only that minority, whose members refuse a
request with the other's digest (`a_ruling_for_a_minority_is_not_taken_up_by_its_rival_with_the_same_members`).

**The cost.** The report is a packet, so the wire format has changed.
