# A follower's frame of changes could be three times its bound

**Who found it.** A model reading the code at 363cd6d6. Another saw frames of 52 MiB, where 16 are meant and 64 end a follower.

**How it showed.** Only so, with a few values of 4 MiB before 300,000 small ones. No follower was seen to end.

**The cause.** A sweep that held too many bytes halved its number of rows, once for each page.

**The fix.** It halves them until the bytes fit, or one transaction is left.

**The test** is `a_sweep_keeps_to_its_bytes_although_the_large_rows_come_first`.

**The cost.** More and shorter sweeps in that case.
