# A group without a majority waited for its source's other pulls

**Who found it.** Seed 6600018, at 5d9ec4ce: "nodes were only killed, but an operator is needed". The first guess, that the check was wrong, was wrong.

**How it showed.** Three of seven members voted for 17 s, while three others fetched one chunk in five seconds each.

**The cause.** A source asks each puller to pause until its debt of bandwidth is paid. Urgent pulls, such as a thin member's, take no pauses but add to that debt.
A group without a majority has no load, so its catch-ups are not urgent, and they paid for all the others.
An ordinary catch-up likewise queued behind full copies at its source. That made `it_does_not_queue_behind_the_repairs` fail in 4 of 20 seeds, and it now fails in none of 31.

**The fix.** The source ranks a pull by what it knows itself: first those of groups without a majority, and a member's catch-up before full copies. No message has changed.
To leave such catch-ups unpaced was rejected, since an owner's limit would then mean nothing in an outage.

**The tests** are `it_does_not_pay_for_what_its_source_has_sent_to_a_thin_member` and `a_survivor_brings_back_its_groups_steadily_at_a_lower_bandwidth`, which was an expected failure.
In its trace the survivor now fetches at its limit throughout. So the simulator's operator rightly waits for as long as groups keep coming back.

**The cost.** During an outage a source may send its limit in addition to what urgent pulls take.

## A thin member's first pull counted as an outage

With [other dice](../decisions/crowding.md), `it_does_not_pay_for_what_its_source_has_sent_to_a_thin_member` failed again. The source told the needed learner to pause for 24 s, and still for 20 s once it knew that the group had no majority.
The likely cause is a race: until the heartbeats of a new view have come, any group seems to lack a majority, so the thin member's pulls were charged to the class that was meant to be free of them. A thin member's pulls now never are, and the same seed passes.
