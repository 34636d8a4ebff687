# Copies that never ended on a slow line

**Where it was found.** In commit `fd46961`.

**How it showed.** Over a line of 100 Mbit/s, a repair of 160 MiB had not ended after 150 s, and had sent 1,750 MiB. With values of 4 MiB it was the same on
slower lines even with the advised `--copy-mib-per-second`.

**The cause.** The puller repeated its request after 700 ms, and the source answered every repeat with the whole chunk. The duplicates delayed the next chunk,
until the pull gave up after 5 s and the copy began again at its first key. A page of transaction state was repeated after 250 ms, and had 3 s.

**The fix.** Longer timeouts would only have moved the limit, since up to 32 copies share a line. An overdue request is now followed by
[a ping, and a marker that queues behind the answer](../../docs/design/load.md). It is repeated only if the marker comes first. A copy that is
waiting for the line keeps its offer, and its source keeps the tombstones that it needs.

**The tests.** `holes/slow_lines.rs`, down to 10 Mbit/s and with values of 4 MiB. The simulator now has lines of limited bandwidth, and random runs use them too.

**The cost.** The wire format has one more request and two more replies. A lost request costs one more round trip to find. A source whose bulk packets are
all lost, while its other packets arrive, holds a copy up for five minutes where it was five seconds.

**Changes of view.** Each of them dropped the chunk that was on its way, so at 10 Mbit/s a copy never ended while another member restarted every three seconds. A handoff now takes
that chunk under the next view, and the test is `a_copy_ends_although_views_change_faster_than_a_chunk_travels`. A catch-up still begins anew, since its sources count only for the view
in which they were chosen. That is [an open bug](../../docs/known-issues.md).
