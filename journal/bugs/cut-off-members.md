# A node was safe to stop while two members were cut off

**How it showed.** Two of five nodes were cut off from the other three, and the operator still reached them all. `torc safe-to-stop` agreed to the stop of a third, after which no write succeeded. `torc status` said that all was well.

**The cause.** Both went by each member's own word that it votes, and a member that is cut off goes on saying so.

**The fix.** `torc safe-to-stop` also asks each member whom it hears, and waits until every pair has exchanged heartbeats since the question was asked. So a cut that is too fresh to have been noticed does not pass either.
`torc status` names the keys whose voters have not heard each other for five seconds. After ten it calls for a person, unless a majority is in touch and there are other nodes to turn to.
`/health` makes a real read, and a graceful leave needs real promises from a majority that stays, so neither had the mistake.

**The tests** are `a_member_that_answers_but_is_cut_off_from_the_others_is_no_replica`, `heartbeats_from_before_the_question_do_not_count` and `members_that_answer_but_do_not_hear_each_other_are_not_well`.

**The cost.** `torc safe-to-stop` takes a second or two to agree, and looks at the ring two or three times.
