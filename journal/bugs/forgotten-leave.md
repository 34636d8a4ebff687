# A node that restarted itself forgot SIGTERM

**Found by** a model testing what a node assumes of its surroundings at 363cd6d6.

**How it showed.** The scrub found damage two seconds into a leave. The node restarted itself, and was still running 100 s later.

**The cause.** That it was leaving was a local variable, which `exec` discarded.

**The fix.** The node blocks SIGINT and SIGTERM before the `exec`, and raises SIGTERM again if it has had one. The new process unblocks them once it has its handlers. A variable in the environment was the first idea, but a signal that came just after the `exec` would then have killed the process. After SIGINT the node exits in place of restarting.

**The test** is `a_restart_for_damage_does_not_forget_sigterm`.
