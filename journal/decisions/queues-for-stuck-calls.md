# Calls to a stuck segment stand in queues

## The problem

What a node sent for a segment without progress grew with the number of commits that waited for it. [The bug's entry](../bugs/storm-of-unfinished-commits.md) has the figures.

## The options

Only the first and the last were built. The others were ruled out by argument.

- **A ration of repeats, drawn by lot.** The finder's trial did that. Every call still woke for each repeat, and first attempts had no bound, so a burst of recoveries filled the links.
- **Backoff without a limit.** The traffic then falls with the calls' age, but still grows with their number, and a segment that comes back is noticed late.
- **One queue for each segment.** An orphan's recovery would stand behind thousands of retained commits that wait for anti-entropy, against promise 5.
- **Counting only useful answers as successes.** If a dead rival had outbid a thousand recoveries, their first attempts would earn nothing, and would go at eight a second. So a majority of any answers counts, except for announcements that wait for lagging members.
- **Queueing every old call.** A watch's wait for a write is answered only when something happens. Such calls would never earn their repeats.
- **One queue for each view and kind of call,** which lets 64 go at once, eight a second, and 16 for each success. A call in a queue sets no timer.

## The choice

We took the last. Two rounds of successes let 16,384 calls go, which is twice what a coordinator can leave behind. A new view has new queues, so it costs each node 64 calls and not all of them.

Two parts of the finder's design were not built. One message for many commits would need a new packet. A member that remembers what it has applied above its cursor would change when a commit counts as confirmed, and would need a model.
