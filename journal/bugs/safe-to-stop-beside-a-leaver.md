# A node was safe to stop while another was leaving

**How it was found.** It showed on real processes.

**How it showed.** In a ring of three, one node got SIGTERM and had no successor. `torc safe-to-stop` agreed to the stop of a second. The first then gave up and exited, and writes failed.

**The cause.** The command counted voters, and did not look at whether one of them was about to go.

**The fix.** It refuses while another member of one of the node's segments is leaving.

**The test** is `a_member_that_is_leaving_is_no_replica` in `crates/torc/src/safe_to_stop/mod.rs`.
