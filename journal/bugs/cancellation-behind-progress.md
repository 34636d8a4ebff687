# A watch could not be cancelled behind 64 waiting requests

**Found** by a model reading [requests-behind-a-stuck-create.md](requests-behind-a-stuck-create.md) at 363cd6d6.

**How it showed.** One watch of a range without a majority could not begin. The client went on asking for progress, and after 63 such requests its cancellations of healthy watches got no answer until the outage ended, against promise 86.

**Cause.** A stream read no further while 64 requests had not taken effect. That bound was meant for their reads, but also counted those that only waited for their turn.

**Fix.** Only requests whose reads are under way count towards the 64. Up to 4,096 may wait, and they are charged to the connection as before.

**Test.** `a_watch_is_cancelled_behind_many_requests_that_only_wait_for_their_turn`.

**What is left.** Some bound must stay, so 64 watches that cannot begin still stop their stream's later requests. To refuse those would also end the watches of a client that connects while the whole ring is down.
`a_watch_is_cancelled_behind_many_that_cannot_be_created` is an expected failure: behind 63 such watches the cancellation is answered, and behind 64 not within a minute. No fix has been built.
