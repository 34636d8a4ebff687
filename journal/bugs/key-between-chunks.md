# A full copy skipped a key that was overwritten between two chunks

**Who found it.** A random seed of the simulator, in which a candidate's copy lacked a key below its resolved timestamp.

**The cause.** A chunk that ended just before a key named that key's newest version as the place to go on. If the key was overwritten, and the history passed that
write while the resolved timestamp lagged, the next chunk sent neither version. The pass over the change index that follows brings the key, and no wrong answer was seen.

**The fix.** A chunk that has sent nothing of a key goes on at whatever version is then the newest. That costs nothing.

**The test.** `a_full_copy_gets_a_key_that_is_overwritten_between_two_chunks`.
