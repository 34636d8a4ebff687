# A lease that had just ended was not called gone until all keys had been searched

**Who found it.** A model testing upgrades at 9c0982de.

**How it showed.** A ring with six million keys had once had a lossy recovery, under the release before. After the upgrade, renewals and `LeaseTimeToLive` of new leases that had ended were refused as unavailable.

**The cause.** [The search for leased keys](lease-rows-given-up.md) ran for the first time. Until it is done, a lease without a row may be a lost one. The same happens just after any such recovery.

**The fix.** While the search runs, the closing of a lease also writes a row `ended/ID`. Such a lease is called gone at once, and is never granted again. The rows are deleted after the search.

| option | why not |
|---|---|
| Skip the search after a recovery by an older release. | No view says which release made it, and such a ring may have keys that never end. |
| Have grants of a chosen id wait for the search. | It was built, to keep a lost lease's keys from bringing back a revoked one. The new row does that without a wait. |

**The test** is `a_new_lease_that_ends_during_the_search_is_gone_at_once_and_for_good`.

**The cost** is one more read for each closing in a range that has ever lost writes. Calls on a lease that had ended before the search began still wait for it.
