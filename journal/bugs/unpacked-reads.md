# Reads of compressible values took a node to 4 GiB

**Found by** a model testing reads at 363cd6d6.

**How it showed.** A thousand stale gets, or small transactions, of one value of 4 MiB took a node to 4.3 GiB. One `Txn` of such values in 650 segments took it to 2.8 GiB before it was refused.

**The cause.** Such a value arrives in a few hundred bytes, and all the answers of a turn are held until it ends. Only plain gets asked whether the turn had room to unpack one more.
Even their count began anew with each packet, since it took the clock's reading for the turn. And a page counted by its packed size, so a round of 650 was never narrowed.

**The fix.** A page says how much its values will grow, and counts by that. Stale reads and all rounds of pages wait for room to unpack, and the count begins with the turn.

A page from the reader's own node also kept all the room that had been made for it, often twice its length. It is now copied if much of that is unused.

**The tests** are in `crates/torc/tests/memory/reads.rs`, with `a_page_keeps_little_more_room_than_it_uses`. The simulator's test of this had passed all along, since it asked the reader how much it held.

**The cost.** A page is a byte or a few longer. Large reads of compressible values are refused, or made to ask four segments at a time, as soon as those of other values are.
