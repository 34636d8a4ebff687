# A node of another ring ended a follower's folder

**How it was found.** It showed on real processes.

**How it showed.** In plain text, a node left one ring, and a node of another ring was started at its address. That ring's time was ten minutes behind. Within two seconds a following backup of the first ring said that
its ring had lost writes, and refused its folder for good.

**The cause.** The command checks the ring's id in each answer of etcd's API. The answers to `POST /hold` and `POST /given-up` have none, and nor has the refusal to revoke an unknown lease.

**The fix.** Both requests now name the ring, and a node of another ring refuses them before it does anything. A lease counts as gone only if a node of the right ring says so.

**The test** is `a_node_of_another_ring_does_not_end_a_followers_folder` in `crates/torc/tests/copy/follow.rs`.
