# A node kept the aborts of a line that had been overruled

**How it showed.** It was found by reading the code, and then shown in the simulator. One line had acknowledged a commit, and the other, which had never heard of it, recorded it as aborted. An operator kept the first line,
and the ruling seated nodes of the second. They answered that the commit was aborted, and the line that was kept lost it.

**The cause.** A node that is overruled deletes its versions, but its transaction records stayed, and one closed record is taken as the outcome.

**The fix.** A node that adopts a ruling without a whole copy deletes its records of that range, in the same write as the view. It is then like a node that never had the range, and inherits the records of the kept line when it catches up.

**The test** is `an_overruled_manager_forgets_the_aborts_of_its_line`.

**The cost.** Such a node reads the range's records in one turn. Those are the commits of the last seconds in which its line served.
