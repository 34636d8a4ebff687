# A follower on a slow link

**Where it was found.** In commit `fd46961`.

**How it showed.** Over 450 KB/s, `torc backup --follow` never saved a transaction of 7 MiB, nor anything after it, and said nothing.

**The cause.** It gave a node 12 s for each response, and a revision was one response. Then it began again at another node.

**The fix.** It asks for fragments, and keeps those of a revision until the last has come. A single value can be too large for a link as well, so the time
doubles for as long as nothing gets through. It says each time that it begins again, and why.

**The test** is `a_large_transaction_is_saved_over_a_slow_link` in `crates/torc/tests/copy/follow.rs`.

**The cost.** After some attempts that got nothing, as in an outage, it takes longer to give up on a node that hangs. It holds its revision meanwhile.
