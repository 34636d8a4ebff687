# Values with a lease counted only as compressed

**Found** by a model testing the core at 363cd6d6.

**How it showed.** Five nodes with a quota of 1 GiB acknowledged 1,600 MiB of compressible leased values, and status showed 0 MiB.

**Cause.** To overwrite a value takes its old size off the segment's, from the record's head alone. A lease leaves no room there for the unpacked length, so such values were counted as packed throughout.

**Fix.** They count as written, and their old size comes from their row in the sample. That needs no new format, and is also right for a value that an earlier release has counted, which keeps its smaller size until it is written again.

**Test.** `a_packed_value_with_a_lease_counts_as_it_was_written`.

**Cost.** One read of the sample when such a value is replaced or deleted.
