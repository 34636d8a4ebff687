# Hashes that stand for clients' bytes

## The problem

Two rules took equal XXH3 hashes for equal bytes, where a client chooses the bytes. Both were found by reading. Beyond 240 bytes, XXH3 adds up
products of 32-bit words, so a pair that collides can be written down from its published constants. Ours is plain text, and differs in two bytes.

- **A hot value was named by its XXH3.** After the first of the pair had been overwritten with the second, readers got the old value at the new
  revision. The name does not include the key, so another key's readers were open to the same.
- **A puller lists by hashes the change index entries that it has.** One transaction wrote the pair as keys, and a pull was interrupted between
  them. The next pull left the second out, and the replica claimed to have resolved it. The released version has this too.

No random run could have found either, since the chance of a collision by accident is as small as we had assumed.

## The options

| option | verdict |
|---|---|
| Name a hot value by key and revision | That name can go stale in a recovery, which is why bytes were named. |
| Seed XXH3 with the timestamp | Not tried. It promises nothing against chosen input, even with a seed. |
| SHA-256, cut to the old lengths | Chosen. The library was already a dependency, and no format changes. |

A hot value is hashed once for as long as it is kept, and is recognised by its address or its bytes after that. An index entry keeps 64 bits. It ends with its
timestamp, which a client cannot choose, so a collision cannot be searched for beforehand. The cost in processor time was not measured.

## What stays XXH3

Checksums against damage, hints and the digests of views. The digests of votes, of a count and of `torc verify` changed to SHA-256 as well, although no
wrong answer was shown for them: chosen keys could have misled the last two where replicas already differ in just those keys.
