# New views kept an expired intent locked

**How it was found.** One of 1,500 random runs found two voters with a transaction's locks ten seconds after a coordinator's crash. That breaks promise 5. No answer was wrong.

**The cause.** The transaction had committed while both were down, and the managers had forgotten it. Such an intent is released only after a round of anti-entropy, which pulls from a majority, one source after another.
In that run three of seven members were dead and the disks did six operations a second, so a pull took about a second. The steward was suspending the dead and opening a cover, which made a new view every two or three seconds.
Each view cancelled the round, and the next began with its first source again.

**The fix.** A round that has intents to release goes on in the next view, if the range is the same and this node and the remaining sources keep their runs and seats. Between them they had every committed write when the
round began, and they lose none by adopting a view. Catch-ups go on under the same conditions. Other rounds still end with their view, since nothing waits for them.

**A wrong guess.** Pulling from all sources at once was first rejected, since it fetches each missing row several times, and views could still come faster than one pull. Seed 321 then kept such a lock again.
With syncs of 500 ms and a cold cache, one source took over four seconds to load its rows, while another needed 10 ms. Asking the two chosen sources at once was tried, and the seed still failed, since the slow one was among them.
A round with intents to release now asks every voter, and the first majority counts. It resolves only up to the lowest closed timestamp of all that it asked. Other rounds still ask a bare majority in turn.
That left the slow node's own lock. It was busy with an ordinary round, and each round began with seconds of loading its own index, to tell the source what not to send. So an ordinary round now makes way when an intent expires, and a round
that releases intents lists nothing and takes the recent rows twice.
If most of a group is that slow, the promise can still be missed.

**The test** is `a_voter_releases_an_expired_intent_although_views_change_faster_than_it_pulls`. It also shows that the lock stays if new views cancel the round.

**The model** `expiry` was written afterwards, and found both rules safe. It did correct the argument above. A round may count a source that then loses its seat, while the commit was applied by a majority of the next view.
The intent then goes without its write. That is harmless, since that majority has it, and the voter merely lags.

**What stays open.** A split, or a restart of a source that is still needed, begins the round anew.
