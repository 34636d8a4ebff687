# Different clients' data was compressed together before it was encrypted

**Who found it.** It was a warning in the manual at 363cd6d6.

**How it showed.** Under TLS, rows that resembled each other took fewer bytes of a link. So an eavesdropper who may write any one key could test guesses at other clients' keys and values.

**The cause.** Packets, the stream of a copy, and a backup's pages and changes were each compressed whole.

**The fix.** None of them is compressed on an encrypted connection. Copies and pages travel in zstd frames of raw blocks, so their readers are unchanged, and a backup compresses its own file. A plain ring has nothing to hide, and is as before.
A value is still compressed by itself, and so is a bulk file, which one client makes once.

**What was rejected.** Entropy coding without matches still shows which bytes are frequent in the other data. Padding only makes the guesser repeat itself. Compressing each message by itself is not enough, since a page or a batch has rows of many clients.

**The test** is `values_that_are_alike_take_no_less_of_an_encrypted_link`.

**The cost.** Five nodes with TLS held 5,000 articles of `torc bench`. These are their own counts of bytes sent, from one run each.

| MB sent | 9c0982de | c6bac7b9 |
|---|--:|--:|
| to peers, in 15 s at 500 operations a second | 11.1 | 20.9 |
| to one backup | 11.6 | 25.7 |
| in copies, to replace one node | 14.5 | 17.0 |

The simulator's days still model compressed packets, so their use of links holds only for a plain ring. Compressing each value of a shared page by itself would win some of it back.
