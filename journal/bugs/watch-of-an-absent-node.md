# A quiet watch is cancelled if its node is away for longer than the history

**Who found it.** It was left over from [the notes of lulls](barrier-opened-early.md), which only a watch's own node writes.

**How it shows.** A gateway is paused while the ring serves. Its watch of a range that nobody has written is then cancelled as compacted, which falls short of promise 42.

**Why it stays.** In a second run, a key of that range is put and deleted just after the pause begins. Once its tombstone has been collected, the two rings hold the same, and in the second the watch must be cancelled.

| option | why not |
|---|---|
| Other nodes go on following the range, or the watch takes a hold. | They cannot tell an absent node from a dead one. Either that ends after some time, which only moves the border, or dead watches cost work and space for ever (promises 23 and 83). |
| Each segment remembers its latest collected tombstone. | That proves a lull only if nothing in the whole segment was deleted. A small ring has one segment, in which leases and tickets leave tombstones all the time. |

**The test** `a_quiet_watch_goes_on_although_its_node_is_away_for_longer_than_the_history` is expected to fail.
