# A large drop cancelled a prompt watch

**Found** by a model comparing the promises with the manual at 363cd6d6.

**How it showed.** `torc delete-range` of over 400,000 keys or 64 MiB of keys in one segment cancelled their watchers as compacted, against promise 38.

**Cause.** A drop is one revision, and a node holds all the events of a revision at once, in its feed and in each session.

**Fix.** The command asks a replica to divide each large segment, as a backup does, and drops about 6 MiB at a time.

**Test.** `a_watch_gets_all_the_keys_that_the_command_deletes`.

**Cost.** A segment of 512 MiB takes 85 writes and as many range tombstones, in place of one.

## What stays open

A client's own drop can still be larger, as can the command's if its certificate may not see the segments (`a_watch_gets_all_the_keys_of_one_large_drop`). To refuse such a drop would break programs that the manual allows.
To hand a revision out in pieces needs a position within it, in feeds, sessions and the cache of recent changes. That was not built, and would not help a watcher without `fragment`, which promise 39 owes the whole revision in one response.
