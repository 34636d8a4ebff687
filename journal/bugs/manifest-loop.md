# One flipped bit in the manifest made a start spin for ever

**Found** by a model testing storage at 363cd6d6.

**How it showed.** The node used a whole core, logged nothing, ignored SIGINT and never served. Its parity would have mended the bit. It took one of 28 among a manifest's 24,000 bits.

**Cause.** The bit turns a record's kind from 1 into 5. RocksDB 11.8.1 then reports a bad record without consuming a byte, and tries again. torc looked at parity only after RocksDB had returned an error.

**Fix.** Before any open, also that of a salvage, torc walks the manifest itself. On a flaw it tries the parity, then a cut that loses nothing, and otherwise sets the store aside. RocksDB gets only a sound manifest, or one whose last record is cut short.
Parity is consulted only after a flaw, since it would also turn a sound file of one page into whatever it was made from.

**Test.** `a_flipped_bit_in_the_kind_of_a_manifests_record_never_reaches_the_engine`.

**Cost.** A start reads the manifest once more. The loop has not been reported to RocksDB.
