# A seat went back to a node that kept restarting, again and again

**How it was found.** One of the project's own tests found it, by failing now and then or with other seeds.

**How it showed.** `a_dead_member_is_replaced_and_then_the_one_that_keeps_restarting` passed with its own seed, and failed with 11 of 30 others. A member that ran for two seconds in every twelve still had its seat after ten minutes.

**The cause.** Two rules disagreed. A returning holder got its seat back unless the *thin member* suited it better, and that one may crowd a site. Once seated, it was replaced if the *best free node* suited it better.
So the seat changed hands twice in each cycle, and the copy for that node never ended.

**The fix.** Both rules now ask the same question, so a holder that would be replaced at once does not return. Only the choice of a candidate changes, and no rule of safety.

**The test** is `a_member_that_keeps_restarting_does_not_get_its_seat_back_only_to_lose_it_again`, with twelve seeds.

**The cost.** In such a case the seat stays thin until the copy is done, where it had a full member for a few seconds of each cycle.
