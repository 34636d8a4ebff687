# `torc recover` saw nothing to recover in a range without a majority

A model testing the operator's tools at 3df282f5 killed two members of a range, and cut a third off from its peers or hung its disk. The command said that every segment had a majority, and succeeded.

It counted the members that told it that they vote. Before it reports that there is nothing to do, it now waits up to ten seconds for each segment to have a member that hears a majority. Otherwise it fails, and names the members. It does not exclude the third member by itself, since that one's disk may be the only one with some write.

`members_that_answer_but_do_not_hear_each_other_are_not_called_a_majority` shows it.
