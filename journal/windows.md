# Windows

## The problem

Nine controls dealt with overload, and two of them did the work. A *concurrency limit* bounded all of a coordinator's requests once any
peer reported strain. *Load shedding* refused a share of the requests for every segment of a strained majority, and of every request that came
to a strained node. Neither knew which requests were the cause, so [a hot range got unrelated reads refused](shortfalls.md#the-cost-of-an-edit).

The simulator could not show this, since work took no time in it. Its days now have a processor (`--cpu`), and three of them overload it.

## The options

- **Fair queues at the replica.** Declining a point read costs nearly as much as serving it, so the work has to be stopped at the coordinator.
- **A share to shed for each segment.** Shares [had swung between none and all](overload-and-pacing.md#bounding-what-is-in-progress), since nothing bounds what is in progress.
- **A window for each segment that the coordinator adapts, as in TCP.** In a large ring a coordinator has too few samples of any one segment. A round's length
  also includes waits for writers and trips between sites, which are not overload.
- **One window that the replica advertises, applied to each segment by itself.** This was built, and [the documents](../docs/protocol/overload.md) describe it. The others
  were only reasoned about.

It replaces the concurrency limit, the shed share, the shed gate with its waiting stage, and the shedding of retries. The permits for bulk writes
now follow the same measure of lag. The four switches that one peer's overload used to throw in the whole ring now look only at the segment or the node concerned.
