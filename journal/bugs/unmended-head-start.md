# A hole that nobody mends

## The problem

At db6cb6a3, seed 2088 ended "short of copies", with a thin seat that was never filled. Its group of seven had had no voter for 140 s.

1. n6 took a seat for balance. It had copied the bulk, but had not caught up when damage struck it.
2. It was evicted for a thin member, and so became the seat's holder. A holder keeps its copy.
3. All seven members restarted before the thin one had caught up. Too few were trusted, so each took a roll call.

A roll call needs an answer from every former member that may have a seat's past, and learners take a replica with a hole for silent until it has mended that. But only sources mend
outside a seat, and a former member that never caught up has a mere head start, which is no source. n6 answered every request with the same two holes, and each learner waited for it for ever.

The first guesses were the empty thin member, and the range that n3 mended just before all went quiet. Neither mattered. The statuses in `--trace` showed the cause at once.

## The options

- **Let a head start mend its holes.** The roll call would wait for a copy that it does not use, and for ever if the holes cannot be filled.
- **Wipe a damaged head start.** That adds a rule and a write, and the holder loses a copy that is mostly sound.
- **Report no holes for it.** This was chosen, and the others were not built. A head start already reports no coverage and no replica id, so nobody pulls from it, and it speaks for no seat.
  Its status is now the same with damage as without, which the rules for sources already allow for. It still refuses every pull, and mends its holes if it is seated again.

`a_roll_call_does_not_wait_for_the_damaged_copy_of_an_evicted_learner` fails without the change, and seed 2088 passes with it.
