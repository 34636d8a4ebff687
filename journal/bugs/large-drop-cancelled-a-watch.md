# A large drop cancelled a prompt watch

**Found** by a model comparing the promises with the manual at 363cd6d6.

**How it showed.** `torc delete-range` of over 400,000 keys or 64 MiB of keys in one segment cancelled their watchers as compacted, against promise 38.

**Cause.** A drop is one revision, and a node holds all the events of a revision at once, in its feed and in each session.

**Fix.** The command asks a replica to divide each large segment, as a backup does, and drops about 6 MiB at a time.

**Test.** `a_watch_gets_all_the_keys_that_the_command_deletes`.

**Cost.** A segment of 512 MiB takes 85 writes and as many range tombstones, in place of one.

## The command's pieces could still be too large

A model testing that fix had a watch cancelled with `--segment-kib 524288` and four million tiny keys. That flag also made the sample coarser, to one key in 8 MiB, and the gaps between sampled keys vary widely.
With the default of 16 KiB, the same case gave all four million events. But a model testing that found rows of an older folder's sample that outlived their keys, since the new unit did not choose those.
So the unit is now the first divisor of the old one from 16 KiB on (`the_sample_of_large_segments_has_every_key_that_earlier_releases_have_sampled`). For a prime number of KiB that can be nearly 1 MiB.
An older folder's keys stay coarsely sampled, and its sizes may be off by that sample's error until the next restart.

The command also took a whole segment if no replica answered its question, and the whole range if its certificate had prefixes. It now reads the rows of such a piece, and drops them at every 6 MiB.
At first it read only the keys. A model testing that had a watch with `prev_kv` cancelled by 100,000 values of 4 KB (`it_gets_their_previous_values_too`).
No answer gives a value's length alone, so with a certificate for prefixes the command now downloads all that it deletes, by a single reader. Those 400 MB took 27 s on a crowded machine. An administrator's certificate spares it that.

The tests are `a_watch_gets_them_all_in_the_largest_segment_too` and `a_watch_gets_all_the_keys_that_a_limited_client_deletes_in_bulk`.

## What stays open

A client's own drop can still be larger (`a_watch_gets_all_the_keys_of_one_large_drop`). To refuse such a drop would break programs that the manual allows.
To hand a revision out in pieces needs a position within it, in feeds, sessions and the cache of recent changes. That was not built, and would not help a watcher without `fragment`, which promise 39 owes the whole revision in one response.
