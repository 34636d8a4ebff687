# A failed leave exited with 0, and SIGHUP killed a node

**Found by** two models that tested the promises and other stores' troubles at 5a8072a8.

## The exit code

**How it showed.** Seven nodes were retired one by one, each after the last had exited with 0. The third, fourth and fifth handed nothing over, and the ring then served nothing. Only a line in
the log differed from a real handover, so an owner would have given the disk away.

**The fix.** After SIGTERM, 0 now means that the data was handed over and wiped. Every other orderly end has the code 6. Reading the ways out showed a second kind: SIGINT during a
handover, as from a reboot, also gave 0. It did so in three places, which were the usual stop, the thread that ends a node whose disk hangs, and a restart in place. They now share `exit_at_once`.

**Should systemd restart such a node?** One report proposed to list the code under `RestartPreventExitStatus`. The other had seen a range lose its majority because two such leavers stayed away, and get it back within a
second of their start. So the unit restarts it. It comes back as an ordinary member, and does not try to leave again. A donor who waits for the service to become inactive then waits in vain, which is the right signal.
The unit was not run under systemd.

The other ways out were read and left alone. A gateway has nothing to hand over, and a wipe that fails was an error already.

## SIGHUP

A closed terminal or a habit of reloading killed a node, and systemd counts that signal as a clean end. Nodes and gateways now block it before their second thread starts. A handler would have been lost for a moment
in a restart in place, whereas the mask survives `exec`. There is nothing to reload, since a node watches its invitation by itself.

`torc up` died of it, and the kernel then killed its nodes and left `endpoints` behind. It now stops them as for Ctrl-C, with the code that the copying commands use, which leaves the signal ignored under `nohup`.
To ignore it always would have left a ring running behind every closed terminal.

**The tests** are `terminated_nodes_with_nobody_to_take_over_keep_their_data`, `a_handover_that_sigint_cuts_short_is_no_success`, `nodes_and_gateways_ignore_a_hangup` and `a_hangup_stops_the_nodes_of_up_in_their_places`.
