# Large writes and watches on a slow line

**How it showed.** A request of 8 MiB, sent to a node with a line of 100 Mbit/s, timed out on each of three tries, and put 133 MiB on that line each time. In the simulator, a watch
of 12 MiB drew 200 MiB over such a line. At 10 Mbit/s it had not ended after 200 s.

**The causes.** The timeout of a prepare allowed for one copy of its values, but the coordinator sends one to each other member, so it repeated them just before they arrived. A member that
got its copy early then probed the coordinator. The answer was late on the full line, and the member aborted the transaction. A request for changes was repeated every second, and each
repeat brought the values again.

**The fix.** The timeout allows for all the copies. A replica waits as long, up to three seconds, before it recovers a large part. An overdue request for changes is followed by
[pings](../docs/protocol/tuning.md#copies-on-a-slow-line), as that of a copy is. The request of 8 MiB then committed five times in five, in 3 s and with 33 MiB sent.

**The tests.** `the_largest_request_commits_through_a_line_of_100_mbit` and `a_watch_of_the_largest_values_does_not_flood_its_line`, in `holes/slow_lines.rs`.

**The cost.** With five replicas, the keys of a dead coordinator stay locked for half a second more for each MiB of its part, and at most for three. A lost prepare of large values is repeated
later than before, and a lost request for changes one round trip later.

## Below 60 Mbit/s

**How it showed.** At 50 Mbit/s, four of five writes of 4 MiB still timed out, and each filled the line for seconds.

**The causes.** The timer still repeated the prepares too soon, and a slower one would only have moved that limit. At 10 Mbit/s four copies of such a value take 13 s. The managers refuse a commit
that is older than five, the first member recovers it sooner than that, and meanwhile the coordinator's heartbeats queue behind the values.

**The fix.** Writes of 256 KiB or more are [uploaded](../docs/protocol/tuning.md#large-writes-on-a-slow-line) before the commit begins, and its prepares only name them. An upload holds no lock, so only the client's
deadline limits it. A member puts the writes back into the prepare before anything else looks at that, so no rule of commits has changed. Any other large request is followed by a ping before it is repeated.

**The tests.** `the_largest_value_commits_through_a_line_of_25_mbit`, `the_largest_request_commits_through_a_line_of_10_mbit`, `lost_uploads_are_sent_again_and_no_others`,
`an_upload_outlasts_changes_of_view` and `a_prepare_is_not_repeated_while_it_is_on_its_way`. One random run in eight uploads its small writes too.

**The cost.** A large write takes one more round trip, and a node keeps up to 64 MiB of uploads in memory. Other large requests that are lost are repeated one or two timeouts later. There are new messages.

**What is still wasteful.** Votes and decisions name every key, and large answers to a recovery are still asked for again by a timer. An overwrite of 100 keys of 4,000 bytes committed at 10 Mbit/s in the simulator,
but put 21 MiB on the line.
