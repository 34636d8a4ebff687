# One range's outage reached others

A range without a majority is meant to stop only the requests that need it. [Locks of a commit in doubt](locks-of-a-commit-in-doubt.md) were one way round that, and these are five more.

## Named writes crowded healthy ones out

A model testing clients at 363cd6d6 sent a gateway 300 named puts a second for a lost range. It then refused over a third of the named puts of a healthy key.
Admission did not look inside a named or nested transaction. So it never refused them for their stalled segment, and they filled the window of the receipts. It now looks inside.
`nor_do_named_or_nested_writes_pile_up` shows it. A named write now also takes a place in the window of its own first key.

## A doomed transaction held healthy keys for 1.6 s

This was known from the simulator. A coordinator that has not heard of a loss locks the healthy segments, and waited four timeouts for the lost one. If it holds locks elsewhere, it now pings a segment that is late, and gives up if no majority answers within 0.2 s and two round trips. Batches and writes with uploads wait as before.
Two earlier tries went by the failure detector, which does not doubt a member that hears nothing but is still heard.
Its next attempts wait without locks. Each retry allows more time, so that lost pings starve nobody. `a_coordinator_that_has_not_heard_of_a_loss_holds_up_no_healthy_listing` shows it.
No coordinator can do without some such wait, since a segment may be lost just after it was last heard.

## A ticket became the anchor of a batch

A model testing commits at 363cd6d6 found this by reading. The anchor must be written at the commit timestamp, which is the last member's. If that member's condition failed, only its ticket was left.
A loss of the tickets' segment during that commit kept the busy key locked for the whole outage.

Such members now begin the next batch. If no member writes, they run by themselves, as reads. That costs a second round of locks for a batch that ended with one. `a_busy_key_is_not_left_locked_by_members_that_write_only_their_tickets` shows it.
To anchor the batch at the busy key regardless would be free. But a restored member looks for the anchor's version to tell whether its group has the commit, and would call for a person when there is none.

## Open: a write whose combiner dies together with the tickets' segment

Its coordinator has sent the write, and hears nothing. In one run the combiner committed it just before both died, and in another it never got it. The busy key's versions do not say whose writes they are, so with other writers about, the two runs look alike.
To run the write again could apply it twice, and only "outcome unknown" is true. Later writes do without that combiner.

Asking first whether the combiner lives would cost each write a round, and only shorten the gap. A real fix keeps the ticket in the busy key's own segment. Segments are ranges of clients' keys, which leave no room for a hidden row,
so that needs a new table that copies, splits and merges carry along. It was not built. `writers_that_collide_do_without_the_tickets_segment_and_their_combiner` is expected to fail.

Asking first was later built as a trial: the coordinator sent a write only once it had heard from the combiner after the write's beginning. That passed the test, whose writes all begin after the deaths. But with 200 adds a second across the
loss, 16 to 24 still ended as unknown, where 77 to 79 had. It would have hidden the bug from its test at the price of a wait in every combined write, and was not kept. To choose a combiner outside the tickets' group would
part the two faults. But coordinators never talk to that group, so their views of it would differ for long, and so would their combiners. That was not built.

## Open: the root of a cover

No safe fix keeps covers. Take a run in which the root's group is dead, and one in which it is cut off together with a reader. A writer elsewhere under the cover sees the same in both, for any length of time. If it commits in the first, it does in the second.
There the reader afterwards asks only the root, which cannot have heard of the write, and may get an earlier revision. Its later pages then miss an acknowledged write. Only a bound on the clocks could make the root stop first.

Without covers the first page of a listing must ask all its segments. Then the loss of any one of them stops every reader, where now the loss of one stops the writers, most of whom append in the root's segment anyway.
So covers stay, and `a_healthy_segment_is_written_while_the_root_of_its_cover_is_down` is expected to fail.

## How long a ping may take

A coordinator's pings first had 200 ms. A pause of half a second then aborted a transaction that would have committed, and the healthy segment released its intent. If the paused group was lost just afterwards, a recovery had no part of the retry to keep. The pings now have 450 ms, after a wait of at least 50. With 500 ms the healthy listing was held up for too long.

## A busy key can still stay locked

A model testing these fixes found two cases that remain. A named write with a false compare writes its receipt, which then anchors the batch (6 of 12 rounds). And a batch's first round of locks is still anchored at a ticket, which matters if the combiner dies too (3 of 8).
[Both have been fixed](batches-anchored-elsewhere.md). Compare-and-swaps by value on a busy key [get fewer answers](rivals-of-a-busy-key.md) than at 9c0982de.

## Pings that were spared for the tail

[To relieve a slow tail](tail-that-stayed-down.md), a writer put off its ping while a majority of the late segment was still heard. That repeated the mistake above, since deaf members are heard. In seed 35 of the same story the ping went after 313 ms, and the healthy listing missed its deadline. The ping is now put off for that reason only in a hot segment. For a few commits, from `ba9b2b15`, the story was marked as an expected failure, because there had been no time to run the seeds with this fix.

That fix changed the counts of the scene `tail`, which return exactly to their old values without it. An operation there now scans 21.9 rows instead of 15.9, and sends and logs 2 to 3% more bytes. The scene counts one second, and no pings show in it. The further rows are those of the change index and of transactions' records, so that second probably now holds a part of a catch-up. That was not traced.
