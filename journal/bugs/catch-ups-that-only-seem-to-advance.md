# Catch-ups that only seemed to advance

**Who found it.** It was [left open](stuck-seats-and-timeouts.md) when stuck seats began to move, and had no test.

**How it showed.** A restarted member got the latest writes from one source, and failed at the next, again and again. Another needed a full copy, which began anew after each failure. Both kept their seats without a vote, beside a sound spare.

**The cause.** Every chunk with rows counted as progress.

**The fix.** After three attempts that have advanced and then failed, only versions from before the first failure count, since those must run out. If a failure has cost the whole copy, none do.

**The tests** are `a_member_makes_way_although_its_failed_catch_ups_bring_the_latest_writes` and `a_member_whose_full_copies_keep_beginning_anew_makes_way_for_a_sound_spare`.
`a_member_keeps_its_seat_while_its_failed_catch_ups_bring_rows` still passes.

**The cost.** A fourth attempt may lose its seat after 50 s although it would have ended.
