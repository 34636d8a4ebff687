# A restarted member never caught up with a few large writes

**Found** by a random seed of the simulator at ddf83c1d.

**How it showed.** A member stayed without its vote for the remaining 27 s of the run, although its group served. One lost disk then needed an operator. The member had just mended a damaged range, but neither that nor a lack of room was the cause.

**Cause.** A catch-up ends only at its source's last write, and is paced. Clients wrote more than it was allowed to copy, so its lag grew from 4 to 9 s. Busy segments were exempt from pacing, but they were recognised by their commits and not by their bytes.

**Fix.** When a pull has fetched what was there at its start, it compares its lag with the lag that it began with. If that is over 3 s and has not shrunk by a quarter, the rest is not paced, nor are the pulls from the other sources. Otherwise it measures again. Ending the pull at a fixed time was not tried, since that would change what a vote vouches for.

**Test.** `a_restarted_member_catches_up_although_few_large_writes_outrun_its_bandwidth`. A first version wrote too slowly, and passed without the fix.

**Cost.** Such a pull exceeds the bandwidth for copies until it ends, as one in a busy segment does. This was not measured.
