# Commands crawled while a site was down

**How it was found.** It showed on real processes, in tests of [the fix for slow links](backups-on-a-slow-link.md).

**How it showed.** One site of three lost power while `torc delete-range` counted 60,000 keys. The command then read ten pages in every 70 s.

**The cause.** That fix doubled the patience after every timeout, so three dead nodes in a row took 70 s. A node that has failed was avoided for only 60 s, so they were due again at once. Six dead nodes would have done the same before that fix.

**The fix.** Halfway through an attempt, the command asks the node and three others for a sign of life, over new connections. If only others give one, the patience stays as it is, and the node is avoided for ten minutes, unless all the others have failed too.

At first only the node itself was asked. A further test showed that a transfer can fill a slow link's queue so that no sign gets through in time, and backups then failed again.

**The tests** are `the_nodes_of_a_dead_site_take_ten_seconds_each_and_only_once` and `a_link_that_is_too_full_for_any_sign_of_life_is_not_taken_for_dead_nodes` in `crates/torc/src/copy/store.rs`.
