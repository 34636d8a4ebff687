# A comparison that a recovery cut short

**How it showed.** A majority [woke in a view that had ended](forgotten-promises.md) and wrote two keys. The real line had split. The part with the later key then lost its members, and an operator gave them up.
The woken member adopted the views of all parts without a word, although the part with the earlier key could have told that it never had that write.

**How it was found.** It was found by reading the code, and then brought about in the simulator.

**The cause.** A member asks no more of a group that seats it and has been given up. That ended the comparison of its whole copy, and a newest version that nobody had answered for counted as confirmed.

**The fix.** Only a newest version that the line has confirmed vouches for the others. Otherwise all keys are asked for, and only those of the part that was given up are passed over.
Likewise, whether a member waits for a stalled group now depends on the view of the key in question, and not on whichever part it has met last. That has no test of its own.

**Why it is safe.** It only asks for more, and one line never denies a version.

**The test** is `a_member_compares_the_rest_when_one_part_of_the_line_is_given_up`, which failed before.

**The cost.** Such a member reads the rest of its copy before it can take part in the recovery, and the other parts must answer.
