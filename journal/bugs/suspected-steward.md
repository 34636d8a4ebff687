# A wrongly suspected steward got a rival

**Who found it.** `wrong_suspicions_do_not_make_a_repair_start_again`, with other dice. It failed with 6 salts of 201.

**The cause.** A member that suspected the steward took its job at once. It knew nothing of the copy under way, and offered a seat to a second node, which copied until the suspicion had passed and the offer had lapsed.

**The fix.** A suspect that still votes, and has missed no probes since it was last heard, stays the steward for the four seconds after which it could be evicted. All 201 salts pass.

**The test** is `a_steward_that_is_wrongly_suspected_keeps_its_job`.

**The cost.** A steward that sends but does not hear can hold up its group's offers for four seconds longer. One that has died misses probes, and is passed over as before.
