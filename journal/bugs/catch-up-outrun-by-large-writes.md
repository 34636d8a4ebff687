# A restarted member never caught up with a few large writes

**Found** by a random seed of the simulator at ddf83c1d.

**How it showed.** A member stayed without its vote for the remaining 27 s of the run, although its group served. One lost disk then needed an operator. The member had just mended a damaged range, but neither that nor a lack of room was the cause.

**Cause.** A catch-up ends only at its source's last write, and is paced. Clients wrote more than it was allowed to copy, so its lag grew from 4 to 9 s. Busy segments were exempt from pacing, but they were recognised by their commits and not by their bytes.

**Fix.** When a pull has fetched what was there at its start, it compares its lag with the lag that it began with. If that is over 3 s and has not shrunk by a quarter, the rest is not paced, nor are the pulls from the other sources. Otherwise it measures again. Ending the pull at a fixed time was not tried, since that would change what a vote vouches for.

**Test.** `a_restarted_member_catches_up_although_few_large_writes_outrun_its_bandwidth`. A first version wrote too slowly, and passed without the fix.

**Cost.** Such a pull exceeds the bandwidth for copies until it ends, as one in a busy segment does. This was not measured.

## That fix broke the limit on copies

**Found** by a model that read the cost above against the promise of `--copy-mib-per-second`.

**Fix.** The pulls of a catch-up now end at a fixed time. A vote vouches only for the commits of earlier epochs. A source passes each of those on as an intent, or has applied it below the clock that it sends with its intents. So the highest of those clocks is enough, and anti-entropy brings the rest at its own pace. A head start that is outrun simply ends.

**Test.** The same one, which now also counts the bytes until the member votes. A first try waited for each source's resolved timestamp too, and so never ended.

**What is left.** No pull can end below its source's history, since a collected version is made up for only by a later one. One that lags by the whole history still hurries. So do thin seats, and segments with hundreds of commits a second, for the writes that they have missed. Anti-entropy is paced only after a chunk of over 64 KiB.
