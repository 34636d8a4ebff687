# A read-write lock had two writers

**How it showed.** Sixty sessions asked for one `RWMutex` of etcd's Go recipes at once, on a healthy and quiet ring of five nodes. In 4 of 20 rounds two writers were
inside together, and their keys had the same `create_revision`. It showed on real processes.

**The cause.** A commit's timestamp is the highest that a replica has proposed, and two clocks can show the same microsecond. Only keys that ended in their own lease's id were made
to conflict, and this recipe ends its keys in the time of day. Steady load hid the bug, because the writers of a hot segment take stamps from one clock.

**The fix.** Every attempt to create a key with a lease draws one of 1,024 residues, writes that residue's row, and commits at a timestamp with that residue (`txn/residue.rs`).
So no two of them share a revision, whatever the keys are called. [The protocol's page](../../docs/design/watches-and-leases.md#why-a-lock-has-one-holder) has the argument.

A second gap was found by reading the recipe. Its readers look only at `NAME/write`, and a read that does not include the reader's own key may have an earlier
revision than that key. So leased keys in `NAME/read` and `NAME/write` now also write one row for the queue. Nobody has seen that gap give a wrong answer with that recipe.

| other idea | why not |
|---|---|
| Put a node's id into the low bits. | Revisions must stay below 2^53, and a few bits of a random id only lower the odds. |
| Let all leased keys of one folder conflict. | A folder of sessions would take ten new keys a second between sites, and a recipe could still use two folders. |
| Let the sequencer round its stamps up. | It cannot wait for a certain microsecond, so clients could push the ring's time ahead. |

**The tests** are `waiters_for_a_read_write_lock_never_share_a_revision`, in which 27 of 900 keys tied without the fix, `keys_that_are_created_with_leases_never_share_a_revision_whatever_their_names`
and `the_readers_and_writers_of_one_lock_share_a_queue`. The control of `candidates_of_an_election_never_share_a_revision_although_other_keys_do` used to be leased keys with other names. Those tie no more, so it now creates the same keys without leases.
It turned out that this left the queues' rows without a test, since the residues alone prevent ties. `two_joiners_of_one_queue_conflict` and `the_readers_and_writers_of_one_lock_conflict` fail without those rows.

## The cost

A transaction that creates a key with a lease writes one more row, and waits for up to 1,024 microseconds and the timer's slack. It never has direct votes, so it takes two round trips between sites.
It takes no stamp, so the readers of a hot range may have to raise a fence against it. At most 1,024 of them can hold their locks at once in the whole ring, and they all need
the segment with those rows. The waiters of one `RWMutex` join one after another. Other transactions are not changed.

Two of these costs were measured on real processes, in single runs on a busy machine. The pages of a hot listing of keys that were being created with leases took three to four times as long as before.
Of 500 simultaneous puts with leases in one `NAME/write/` folder, 327 were refused as too many requests, where none had been before.

## What stays open

[Writers of one segment have since been kept apart](distinct-revisions.md). At the time, **keys without leases could share a revision**, and so can writes to keys that exist. The same remedy would send every write of the ring through one segment and 1,024 locks, which is
the single log that torc is built to do without. No recipe of etcd's is harmed by those ties: `Queue` claims each element by its own key, and `PriorityQueue` and the transactional memory compare
keys that their rivals write. The test is `keys_that_are_created_without_leases_never_share_a_revision`.

**A read that leaves out the waiter's own key can miss a lower revision.** Revisions order only transactions that conflict. If the replicas of the waiter's key have clocks that are ahead, a later read of another segment has an earlier revision than that key,
and a rival can then be created between the two. Each takes itself for the first. The queues' rows prevent that for etcd's recipes, but not for keys with other names. The test is `a_read_that_leaves_out_the_waiters_own_key_misses_no_lower_revision`.

**A waiter at etcd 3.4's `Barrier` is not released.** That was found by running every recipe on real processes. The waiter reads the key, watches from the read's revision, and waits for a put and then a deletion.
It sees the put only if nothing at all has had a revision since, so it hangs on etcd too after one write of another key. In torc every read has a revision of its own. To give a read the revision of its
newest key would make the watches and pages that follow it fail as compacted whenever that key is old. The test is `a_waiter_at_a_barrier_watches_from_the_put_that_has_raised_it`.

Two narrower ways were worked through later, and neither was built. Only the waiter's kind of read, that of a prefix's first key, could get the put's revision. But a program that pages by one key sends that too, and would be refused as compacted on every try.
To do so only while the put is young would pass etcd's tests, and hang in use. Or the watch could send the put although it lies before its start. But it may come to another node than the read did, and then looks like that of a cache, which would get an event twice.
