# A node kept more of a request than it had counted

**Found by** a model testing the guards at 363cd6d6. The stream in JSON was found by the model that fixed the rest.

**How it showed,** and why:

| request | memory | cause |
|---|---|---|
| 140 loads of one key, each with an unknown field of 15 MiB | 2.3 GiB | The store kept a slice of the whole request until its checkpoint. The limit on requests left out unknown fields. |
| 32,000 watches of health, each naming a service of 65,000 bytes in gzip | 2.5 GiB | The call kept the name, and paid only for its compressed bytes. |
| 3,000 malformed bulk files | 1.2 GiB | Up to 512 threads checked them at once. |
| 100 watches in JSON, each of 32,000 empty requests | 384 MiB | All were parsed ahead, at over a hundred bytes for two. |

**The fix.** The limit applies to a gRPC message as it came. A bulk file is copied out of its request, and so are all keys and values of a message over 16 KiB. A file may be no longer than the longest that a
loader makes, and four are checked at a time. A stream pays for an unpacked request until it asks for the next, and a watch of health keeps only whether the name is known. A stream in JSON parses each request when its turn comes.

**The tests** are in `crates/torc/tests/memory/loads.rs` and `crates/torc/tests/memory/streams.rs`, with `a_file_is_refused_if_frames_that_zstd_passes_over_make_it_too_long`.

**The cost** is one more copy of each large request.
