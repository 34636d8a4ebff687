# Wide watches killed their node

**How it showed.** 3,000 watches of different ranges, each over some hundreds of segments, kept their node silent for 10 s and took it past 2.5 GiB. Nothing had to be written.

**The causes and their fixes.**

- The messages for one peer were divided among packets by splitting off the rest again and again. Each packet kept room for all those after it, so memory and time grew with the square of their number.
  They are now divided from the back (`io/outbox.rs`).
- A sweep, and the search for a new watch's beginning, polled all their calls for each reply. They now hand a reply to its own call, as readers do.
- Nothing bounded how many segments a node's watches asked. Feeds of more than four segments now share 12,000 segments a second, and narrower ones go first (`watch/pace.rs`). New watches of more than
  32 segments share as many, and ask again if there is no room. This changes only when a sweep begins, so no event can be lost or repeated.

**The tests.** `many_messages_for_one_peer_take_memory_in_proportion_to_their_number`, `wide_feeds_take_turns_and_a_narrower_one_goes_first` and `only_a_few_wide_watches_begin_at_once_and_a_narrow_one_always_does`.

## Later bugs

These were found after that fix, and have entries of their own.

- [Thousands of wide watches were minutes late](late-wide-watches.md).
- [A crowd of watches fell out of a short history](crowds-and-a-short-history.md).
- [A new watch depended on the segments of others](watches-that-begin-together.md).
