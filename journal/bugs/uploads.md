# Large writes timed out below 60 Mbit/s

This is one of [several bugs](slow-line-requests.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**How it showed.** At 50 Mbit/s, four of five writes of 4 MiB still timed out, and each filled the line for seconds.

**The causes.** The timer still repeated the prepares too soon, and a slower one would only have moved that limit. At 10 Mbit/s four copies of such a value take 13 s. The managers refuse a commit
that is older than five, the first member recovers it sooner than that, and meanwhile the coordinator's heartbeats queue behind the values.

**The fix.** Writes of 256 KiB or more are [uploaded](../../docs/design/load.md) before the commit begins, and its prepares only name them. An upload holds no lock, so only the client's
deadline limits it. A member puts the writes back into the prepare before anything else looks at that, so no rule of commits has changed. Any other large request is followed by a ping before it is repeated.

**The tests.** `the_largest_value_commits_through_a_line_of_25_mbit`, `the_largest_request_commits_through_a_line_of_10_mbit`, `lost_uploads_are_sent_again_and_no_others`,
`an_upload_outlasts_changes_of_view` and `a_prepare_is_not_repeated_while_it_is_on_its_way`. One random run in eight uploads its small writes too.

**The cost.** A large write takes one more round trip, and a node keeps up to 64 MiB of uploads in memory. Other large requests that are lost are repeated one or two timeouts later. There are new messages.

**What is still wasteful.** Votes and decisions name every key, and large answers to a recovery are still asked for again by a timer. An overwrite of 100 keys of 4,000 bytes committed at 10 Mbit/s in the simulator,
but put 21 MiB on the line.
