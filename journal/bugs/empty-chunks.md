# A catch-up that fetched nothing queued behind other copies

**How it was found.** The simulator's random runs found it.

**How it showed.** In seed 1360, with five nodes, two members were destroyed and the other three restarted. One of those lacked no write, yet did not vote for over ten seconds. Its group had no majority meanwhile.

**The cause.** A catch-up compares the unresolved writes with its sources', chunk by chunk. With each chunk a source asks for a pause until it has paid for all that it has sent to anybody. The sources were busy with
repairs, so each empty chunk was followed by a pause of up to two seconds.

**The fix.** After a chunk without rows, a pull asks for the next at once, unless it is a move for balance. It still waits after every chunk that has rows, so the limit on bandwidth holds as before.

**The test** is `a_catch_up_that_fetches_nothing_does_not_queue_behind_other_copies`. With its tiny chunks the catch-up takes up to two hundred round trips, and between distant sites those alone passed
its first limit of ten seconds in a tenth of all seeds. So it runs within one site, on six seeds, and allows one second. Of a hundred seeds the slowest took 0.2 s. Without the fix, 74 took over six seconds, and most of them a minute.

**The cost.** A busy source compares its index for such a learner as fast as an idle one does. A catch-up that does lack rows still shares the bandwidth with other copies, even if its group needs it for a majority.
