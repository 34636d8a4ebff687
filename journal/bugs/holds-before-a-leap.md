# A view was written before the holds that it prolongs

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**The view was written before the holds that its leap prolongs**, so a restart between the two could have leapt without them. That was found by reading, and sixty power cuts did not show it. The order is now the other.
