# Walks of a timeline that had no end

**Where it was found.** In commit `fd46961`.

**How it showed.** When one node of five came back after 12 hours, the others stood still for 14 to 24 s at a time, and no write was
confirmed for minutes. A node that dropped a segment once stood still for two minutes.

**The cause.** A timeline gains a bucket every second while any group on the node is short of a member. `Timeline::scan` made two scans of the
store for each bucket, and its callers limited only the rows that they took. So one page for a quiet segment passed tens of thousands of
buckets in one turn, and a learner asked for all its segments at once. It then timed out and began again. `Timeline::clear` and the reading of changes for
a watch had the same walk.

**The fix.** Every scan returns a cursor after 64 buckets. A page of changes then ends early, as a full one does. A turn takes at most 8 long
walks for peers, and as many for the node's own pulls, and the others wait for the next turn. A dropped segment's records are deleted by the
garbage collector, as the last stage of its wipe.

**The tests.** `holes/long_timelines.rs`. The simulator now counts the scans of each turn, and fails any run in which there are too many.

**The cost.** A catch-up takes a round trip for every 64 buckets, which is some 700 for each timeline after 12 hours. Its total work is still
buckets times segments. A dropped segment lingers for one more tick.

## What the fix left

- **An open record on the disk alone.** The last stage of a wipe began by dropping the open records from memory. A merge can cut that stage short, and a catch-up replaces
  only the proposals that are in memory, so a former member's votes could have come back later. They now leave memory last. This was found by reading, and
  `an_open_record_stays_in_memory_for_as_long_as_it_is_on_the_disk` shows the state, but no wrong answer.
- **A read of an old version** took one step for each later version of its key, or for each second in which that was unchanged, whichever were fewer. It now also tries
  buckets in between, so 20,000 of each take under 1,000 reads of the store, where 1,800 took 3,600. The work still grows with the square root of the history's length. The test is
  `nor_do_many_versions_after_a_long_quiet_time`.
- **Short walks had no bound in one turn.** Each feed that is a few seconds behind passes only a few buckets, but a node may have 65,536 feeds, and after a pause all ask at once. In the simulator, 20,000 of them took 320,000 scans
  in one turn. A turn now passes at most some 4,096 buckets in short walks, and the others wait in a queue of their own. Beyond 32 MiB of those, requests are lost and repeated. The test is
  `a_crowd_of_narrow_watches_catches_up_in_several_turns`.
- **A watch from far back heard nothing for a long time.** Its sweeps double while they find nothing, and now took a round trip for every 64 buckets. After ten seconds of that, a watch
  that asks for a leader is ended. A sweep that has taken two seconds now ends with its next full page. The test is `a_distant_watch_keeps_hearing_of_progress_in_a_long_history`.
