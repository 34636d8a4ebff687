# Requests for progress froze the healthy watches of a stream

**How it was found.** It showed on real processes.

**How it showed.** One stream watched a healthy key and one without a majority, and asked for progress every second. The healthy watch got nothing for 48 seconds, and with a short history it was then cancelled as compacted.

**The cause.** A notice speaks for all the watches of a stream, so those that reach its revision wait for the others, for up to four seconds. Up to 64 requests queued up, each with an old revision, and each began its wait as soon as the last had given up.

**The fix.** A watch that has missed such a wait is late until it reaches that revision. While any watch is late, requests for progress are dropped at once, as etcd drops them while a watch is behind.

**The test** is `requests_for_progress_do_not_freeze_a_watch_beside_a_stuck_one` in `crates/etcd-api/src/outages.rs`.

**The cost.** The first request of an outage still holds the stream's other watches for four seconds.
