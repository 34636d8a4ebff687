# A founder that missed the first view could not stand in

**How it showed.** One of a new ring's first five members never heard of the first view, was killed, and was replaced. Two other members were lost before its successor had caught up. The founder
was started again on its intact disk, and the range still refused. If it had heard of the first view, the range served.

**The cause.** A founder made its empty copy when it adopted a view that called it a founder. A later view listed it only as a predecessor, so it had no copy with which to speak for its seat.

**The fix.** A view now says of a predecessor that it was a founder. That node makes its empty copy if its disk has kept everything since the founding run, and has no record of the range. A record
outlives its data, so such a node has never adopted a view there, and has voted for nothing. It ends up in the same state as if the first view had reached it just before the later one, which
could always happen. So the model `handover` needs no new rule. A founder that has voted, and has cleared its copy since, has a record, and does not speak for its seat.

**The tests** are `a_founder_that_missed_the_first_view_stands_in_too` and `a_replaced_founder_has_an_empty_past_only_if_it_never_heard_of_its_seat`.

**The cost** is one byte for each predecessor in a view.
