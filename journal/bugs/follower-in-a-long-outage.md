# A follower did not end when its keys were out of service

**Who found it.** A model testing backups at 363cd6d6.

**How it showed.** With three of five nodes dead it still ran after 380 s, where the manual says five minutes.

**The cause.** It gave up only if no node renewed its hold, and any running node does that.

**The fix.** It ends after five minutes in which it has not learnt the present revision of all its keys.

**The test** is `a_follower_gives_up_five_minutes_after_it_has_last_seen_all_its_keys`.

**The cost.** None. A service that restarts it renews the hold if the first key can be read. That is left so, since the alternative is a gap. `TorcOldHold` tells of it, and `torc release-holds` ends it.
