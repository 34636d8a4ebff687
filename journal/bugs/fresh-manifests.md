# A flipped bit in a fresh manifest cost the whole store

A model testing the core at 9c0982de found it. RocksDB writes a new manifest after each compaction, and that gets its parity only some seconds later. Under load it had none for a quarter of the time. A flipped bit and a kill then set the store aside.

Writing the parity sooner would only shorten that time. A start now tries each bit of the first unsound fragment against that fragment's checksum. CRC-32C cannot take two flipped bits for one at this length.
Worse damage passes for one bit at most once in 16,000 times, for the longest fragment. `a_flipped_bit_in_a_manifest_without_parity_loses_nothing` shows the fix. Two older tests, which needed damage that cannot be mended, now flip two bits.

The same model saw a flipped bit in `CURRENT` set a store aside. It was mended only if there was just one manifest, and RocksDB deletes the last one a little after it has written the next.
It is now mended if just one manifest's name is a bit away. `a_flipped_bit_in_current_loses_nothing_beside_an_older_manifest` shows that.
