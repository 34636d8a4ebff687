# A Python function that read in parallel lost updates

A model testing the libraries at 3df282f5 had a function read its keys from several threads. Of 146 confirmed increments, 143 counted, without any fault.

Each of the first reads went out without a revision and got its own, and the commit's compares used only the one that was stored last. The manual neither allowed nor forbade this. The first read now holds the others back until it has the revision, and a lock guards the transaction's writes. `threads_of_one_function_read_one_snapshot` in `mishaps.py` shows it. Rust's types rule the case out.

The same model found four more faults, none of which gave a wrong answer.

- Any passing failure moved the endpoint that all calls share, so calls on a dead range sent healthy ones to a silent node. A call now goes round by itself, and others follow only to an endpoint that has answered (`a_lost_range_does_not_move_other_calls_to_a_silent_endpoint`).
- Rust never got over a TLS handshake that hung, and waited 30 s on a connection that a firewall had forgotten. Both were mended by replacing the channel after any attempt that no node has answered. No test in the repository has these two scenes.
- Checking a put against the earlier atomic operations took quadratic time. It is now a lookup.

The change to the shared endpoint first kept a call from asking the others once it had left that endpoint, so a site with one refusing node and three silent ones stopped every call. A model testing the fix found that, and `a_function_gets_past_a_whole_site_of_silent_endpoints` now has the scene.
