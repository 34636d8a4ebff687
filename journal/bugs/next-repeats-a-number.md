# `next` gave out a number twice after a lossy recovery

**Who found it.** It was a known issue of 0.2.0. A model that listed the known faults at 3df282f5 pointed out that the wrong answer can be avoided, although [the last number cannot be known](counter-behind-its-keys.md#why-the-rest-has-no-fix).

**How it showed.** A counter lost its last writes together with the keys that they had numbered. `next` then gave those numbers to other entries, which a consumer that had seen the first ones skipped.

**The cause.** `next` went on after the highest number that it could find, and took that for the highest that had been given out.

**The fix.** `next` is refused while its counter is older than its range's last loss. The same goes for an absent counter that has keys from before the loss. Any write of the counter ends that, so its owner says where the numbers go on. The refusal is the one for a number that is taken, whose text now names both causes, since a new one would change packets and receipts.

**The cost.** After a lossy recovery, each feed in the affected ranges waits for a person or a program, even if it has lost nothing. The catching up is gone, and with it the two tests that asked for it.

**What is left.** A counter that is gone with all its keys looks new. `a_counter_that_has_left_no_trace_gives_no_number_again` is expected to fail.

**The tests** are `a_counter_gives_no_number_again_whose_key_is_gone` and `a_counter_that_was_lost_is_told_from_a_new_one_by_its_last_key_among_others`.
