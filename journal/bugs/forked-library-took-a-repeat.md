# A forked Python process was told of a commit that never happened

A model testing the clients at 3df282f5 forked a child for each request, and gave some children the process id of a dead ancestor. Six adds were confirmed, and the counter was 4.

The library knew a fork only by another process id. Such a child inherited its ancestor's lease and sequence number, so the ring took its commit for a repeat and answered from the receipt.

The pools now also count forks, with `os.register_at_fork`. That misses a fork made in C, and a process that is copied by a snapshot. So the sequence number also rises by a random step of up to 2^36. Two copies of one name then collide about once in 7 * 10^10 commits, and the one with the lower number is refused and takes a new lease. Receipts take a few more bytes.

`children_with_the_id_of_their_ancestor_commit_for_themselves` in `mishaps.py` shows it.
