# An import succeeded although its file had shrunk

**Who found it.** A model testing backups at 363cd6d6.

**How it showed.** The file was emptied during the load. The import added two thirds of the keys, put the rest down to repeated keys, and exited with 0.

**The cause.** The file is read once to check it and again to load it, and nothing tied the two readings together.

**The fix.** The check notes a checksum for each 256 KiB, and every later reading must match. Remembering only the length would have missed a file that was written anew, and times of modification are coarse.
A restore has checksums already, but now also notices that its file has become another backup.

**The test** is `a_file_that_has_changed_since_its_check_gives_nothing`.

**The cost.** 32 bytes of memory for each mebibyte. A file that is appended to during an import now stops it.
