# A notice of progress went back below the start of a watch

**How it was found.** It showed on real processes.

**How it showed.** A watch from now and a request for progress were sent together. The notice had a lower revision than the `created` response, so a client that resumed from it got events from before its watch.

**The cause.** The requests of a stream are prepared side by side, and the notice's revision was only kept above the events that had been sent.

**The fix.** The stream remembers the highest header that it has sent, and no notice is below it. A start that the client has chosen does not count, since it may be in the future.

**The test** is `a_notice_of_progress_is_not_below_the_start_of_a_watch_from_now` in `crates/etcd-api/src/outages.rs`.
