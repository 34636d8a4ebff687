# The simulator waited for a lease of a day to end

**Found** by two of 100 random seeds, which failed with "a lease does not end".

**Cause.** The check was wrong. A lossy recovery grants a lost lease again for a day, on purpose, and the check gave every lease about two minutes.

**Fix.** The simulator revokes such a lease, as its holder would, and still demands that every renewal row goes. Other leases must expire by themselves.

**Test.** The random seeds with leases and a lossy recovery.

**Cost.** No run sees such a lease expire.
