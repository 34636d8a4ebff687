# The last survivor could not be recovered

This is one of [several bugs](forgotten-promises.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**The last survivor.** If all the other members of the later view were dead, nobody answered, and the member could neither adopt that view nor be recovered in its own (`the_last_survivor_is_recovered_although_it_has_missed_views_that_it_promised`).
It now stops asking once an operator has given up a majority of a view that seats it. That deletes nothing, since its copy goes on in that view. A survivor that the later view does not seat still takes `--keep-group-of`.
