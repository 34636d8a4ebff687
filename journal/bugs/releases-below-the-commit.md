# Read locks were released below their commit

**How it was found.** It was found by reading the code.

**How it showed.** A transaction that created a key with a lease, and whose outcome was slow to come, released its read locks at a timestamp up to 1,023 microseconds below that of its commit.
The argument for such a release needs every later writer to go above the commit. Nobody has seen a wrong answer. The release is sent 400 ms later, in a packet whose clock has passed the commit, and that hid the bug.

**The cause.** Two fixes met. [The release](locks-of-a-commit-in-doubt.md) worked out the timestamp for itself, as the highest that a replica had proposed. [The residues](shared-revisions.md) then began to raise the timestamp above that.

**The fix.** The release takes its timestamp from the votes that are proposed to the managers, as the decision, a recovery and the sequencer do. The replicas' proposals are now used only to make those votes. It costs nothing.

**The test** is `a_leased_creation_releases_its_read_locks_at_the_revision_of_its_commit` in `testing/sim/tests/leases.rs`.
