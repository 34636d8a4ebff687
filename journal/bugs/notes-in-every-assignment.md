# A recovery never finished after wide retried commits

**Who found it.** A model testing be0543a2, with 24 retried transactions that each wrote about 250 segments. The ring stayed paused in seven runs of seven. With keys of 4,000 bytes it did at 6098d45e too.

**The cause.** Each segment's assignment had its own copy of a commit's note, and a note describes all the commit's segments. So a share grew with the square of their number, past the largest packet.
[The last fix](torn-without-a-word.md) had made that likelier, by sending notes to lossy ranges without an intent too.

**The fix.** In a packet and on disk, only a note's first mention is whole. The others have just its id and revision, and are filled in when they are read. A source also looks only at the intents near the segment at hand.

**The test** is `a_note_that_many_segments_need_is_sent_once`.

**What is left.** A share still has no bound. Its distinct notes would have to exceed 64 MiB, of which each node keeps 4.
