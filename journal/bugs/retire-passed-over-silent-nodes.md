# `torc retire` took silence for an answer

**Who found it.** A model testing the operator's tools at 3df282f5, in two ways.

**How it showed.** With one of a host's two nodes paused, `torc retire HOST` and `torc retire --cancel HOST` saw only to the other, and succeeded. And a node that was paused just after it had taken the order left later, although `torc retire --cancel` had said that no node was leaving.

**The cause.** Silent nodes were considered only for `--site`. A cancellation minded only those of whose leave some peer had heard, which takes up to two seconds. Reading showed two more cases: a node of a site that stayed silent to the end, and one that fell silent while the operator was confirming, were never told, and the command succeeded.

**The fix.** One function finds the silent nodes that a choice covers, by site, host or id. A retirement fails in the end if any of them was not told. A cancellation tries each, and fails unless it answers or its port is closed.

Having `torc retire` wait until peers know of the leave was rejected, since it does not help if that command is killed.

**The cost.** While the ring still remembers a dead machine, a cancellation for all nodes ends with an error that names it, and so does the retirement of its site. Both have done the rest of their work by then.

**The tests** are `a_host_is_not_called_retired_while_one_of_its_nodes_has_not_been_told` and `a_cancellation_fails_for_a_silent_node_of_whose_leave_no_peer_would_have_heard`.
