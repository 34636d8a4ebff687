# One stuck renewal withheld the answers of the others

**How it was found.** It showed on real processes.

**How it showed.** On one `LeaseKeepAlive` stream, the renewal of a healthy lease followed that of a lease whose range had no majority. It was never answered, and the stream ended after five seconds.

**The cause.** Renewals ran side by side, but were answered strictly in order. The error of the stuck one ended the stream and threw away the answers behind it.

**The fix.** A renewal that takes over half a second is overtaken, and no longer counts against the 256 that may be under way. After an error no further renewal begins, and those that have not been overtaken are answered before the stream ends.

**The test** is `a_stuck_renewal_does_not_withhold_the_answers_of_others` in `crates/etcd-api/src/outages.rs`.

**The cost.** The answer to a slow renewal may come after later ones. Each answer names its lease.
