# A member that served nothing was counted as a voter

**How it showed.** Three of five members had seen a higher view of another line, and refused every read. Their reports still said that they voted, and `torc status` and `torc safe-to-stop` count voters by those.

**The cause.** The report asked only whether the member had caught up and was not halted. A request is also refused if the member is outranked.

**The fix.** The report asks that too. Heartbeats are as they were.

**The test** is `a_member_that_has_seen_a_higher_rival_does_not_report_that_it_votes`.

**The cost.** While a member asks whether a later view descends from its own, its report shows it as not voting.
