# Libraries, where we left the first choice

**postcard instead of protobuf, between peers and on disk.** The protocol's types are the messages, with nothing to convert
and no second schema. The price is that fields are not numbered, so two versions cannot mix by themselves: a connection and
a data folder each carry a version, and a mismatch is refused. A rolling upgrade across a change of format will need the
old types kept beside the new. Speed was not compared.

**mimalloc instead of glibc's allocator**, for RocksDB too. glibc's took 11 to 13% of a busy node's profile, and mimalloc's
own functions take 5 to 6%. It costs memory where huge pages are on offer: an idle node of a ring of 200 has 11.6 MB (PSS)
with them and 4.4 MB without (`MIMALLOC_ALLOW_THP=0`). On a ring of 1,000 the mean is 14.2 MB, at 0.2% of a core.

**x86-64-v2 as the least processor.** Without it RocksDB checksums in software, which was 2% of the profile.

**RocksDB has [a log and a cache in front of it](storage.md), and is read on the protocol's own thread.** A read that misses the page cache
therefore holds up the node, which others see as a slow replica and hedge around. That keeps the core a plain function of
its store, and has not been tried with more data than memory.
