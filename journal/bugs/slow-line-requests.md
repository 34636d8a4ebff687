# Large writes and watches on a slow line

**How it showed.** A request of 8 MiB, sent to a node with a line of 100 Mbit/s, timed out on each of three tries, and put 133 MiB on that line each time. In the simulator, a watch
of 12 MiB drew 200 MiB over such a line. At 10 Mbit/s it had not ended after 200 s.

**The causes.** The timeout of a prepare allowed for one copy of its values, but the coordinator sends one to each other member, so it repeated them just before they arrived. A member that
got its copy early then probed the coordinator. The answer was late on the full line, and the member aborted the transaction. A request for changes was repeated every second, and each
repeat brought the values again.

**The fix.** The timeout allows for all the copies. A replica waits as long, up to three seconds, before it recovers a large part. An overdue request for changes is followed by
[pings](../../docs/design/load.md), as that of a copy is. The request of 8 MiB then committed five times in five, in 3 s and with 33 MiB sent.

**The tests.** `the_largest_request_commits_through_a_line_of_100_mbit` and `a_watch_of_the_largest_values_does_not_flood_its_line`, in `holes/slow_lines.rs`.

**The cost.** With five replicas, the keys of a dead coordinator stay locked for half a second more for each MiB of its part, and at most for three. A lost prepare of large values is repeated
later than before, and a lost request for changes one round trip later.

## Later bugs

These were found after that fix, and have entries of their own.

- [Large writes timed out below 60 Mbit/s](uploads.md).
- [Many large writes at once still did](large-writes-on-a-narrow-link.md).
