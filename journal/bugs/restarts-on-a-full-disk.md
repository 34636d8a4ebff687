# Restarts used up the WAL's kept files

**Found** while 0.2.0 was built, and listed as a known issue.

**How it showed.** On disks that another program kept full, reads stopped after hundreds of restarts.

**Cause.** Each start adopts a view, writes its pedigree under a new key, and deletes the last one. Packing has to keep the size of every entry. It made zeros only of values that a later put had replaced, so those keys and values stayed, and did not compress.

**Fix.** Packing also makes zeros of a value that has been deleted. Rows that the file both creates and deletes all get the key of the first such row of that length, which is absent before and after. The longest kept file, into which a start packs, is also sixteen times as long now. Every start must write, so this only puts the end off.

**Test.** `the_smallest_kept_file_takes_a_day_of_restarts`. As an expected failure it created pedigrees and never deleted one, which no node does, and no packing could have passed it. It now deletes each with the next, gives each a value, and checks the rows that are left. How many real restarts fit was not measured.
