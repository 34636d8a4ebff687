# One flipped bit in FORMAT kept a node from starting

**Found** by a model reading the journal at 363cd6d6: damage.md listed it as not done. The test of flipped bits went only through `store/`.

**How it showed.** The folder was refused as somebody else's, or as of another format.

**Cause.** The file has no redundancy, and 11 is one bit from 13, 15 and 19, which a later release may really write.

**Fix.** An empty file, `FORMAT-N`, repeats the number in its name. `FORMAT` is corrected only if it is one bit from that. An upgrade removes the old name before it writes the new number.
A checksum inside `FORMAT` was rejected, because the last release would then call the folder foreign. Parity was too, because it would undo any change, and so also a later release's number.

**Test.** `any_one_bit_of_the_format_may_flip`.

**Cost.** One inode. A folder is protected from its first start with this version on.
