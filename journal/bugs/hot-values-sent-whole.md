# A hot value was sent whole to every reader who asked twice

**Who found it.** It was known from the simulator.

**How it showed.** Two replicas missed the writes of a large, much-read value. The others then sent 23 whole copies of four versions, and more readers would have filled their links.

**The cause.** A reader asks a second replica if the nearest is behind or slow, and also if it has failed to download [a named value](../decisions/hot-values.md). One request served both, so it always sent the bytes. A full link thus brought more whole copies.

**The fix.** The request says whether the reader wants the value whole, which it does only after a failed download.

**The test** is `it_is_seldom_sent_whole_although_two_replicas_miss_the_writes`.

**The cost.** Such a read takes a further round trip if its node lacks the value.
