# A seat stayed without a vote while its copy waited for a site

**Who found it.** Other seeds of a story about crash loops. 5d9ec4ce then moved that story's spares, so that it no longer showed.

**How it showed.** Two members of one site died, and one of two spares took a restarting member's seat. In 19 of 100 seeds the second dead member still had its seat after 20 s, although the restarter was free.

**The cause.** A node that the view still names was offered a thin seat only until a bulk copy was due, so that it would be willing to make that. But the copies of a site that is away are put off for ten minutes.

**The fix.** It is asked for as long as the copy waits for the site.

**The test.** `a_restarter_that_has_lost_its_seat_to_the_last_spare_votes_for_a_dead_member` has the spares where they were at first. It demands the votes, and not the copies, which rightly wait.

**The cost.** None is known.

## The bare majority after a site's loss

The story of that failed in 2 of 24 seeds at 6ae10142. In both, the group had just chosen its second thin member, less than a millisecond before the count. The members to which that view was still travelling were not counted, although they voted.
The story now counts a member that votes in the view before. It demands that none of its 16 seeds fails, where it allowed eight. None of 32 did. The wait of over ten seconds that [was once seen](lucky-stories.md) did not come back, and may have been the bug above.
