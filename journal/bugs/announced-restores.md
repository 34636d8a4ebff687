# A restore that the hypervisor announces

**How it showed.** A machine that was restored with its memory [trusted its boot token](restored-tokens.md), and a process that was resumed with it went on voting. Both could give stale answers, even where the hypervisor had told the machine of the restore.

**How it was found.** It showed on real processes, when a token was put back together with its folder.

**The cause.** The node looked at nothing that lies outside a snapshot.

**The fix.** Some hypervisors offer a VMClock device with a generation counter, which they change before a restored machine runs again. If the node can read that counter from `/dev/vmclock0`, it ties its boot token to the value. It also reads the
counter in every turn, after it has worked out what to send and before it sends it. If the value has changed or cannot be read, it sends nothing and starts again as after a reboot.

**Why it is safe.** The notice can only void a token and end a run, as a power cut does. Nothing is concluded from its absence. A pause or a live migration does not change the counter.

**What was rejected.** The older generation ID reaches a process only as an event that the kernel sends some time after the machine runs again, and a stopped node would miss it.

**What it cannot see** is a restore by a hypervisor without that counter, on a kernel without the driver, or where the node may not read the device. The last is so under the supplied systemd unit and in a container, [unless the operator allows it](../../docs/use/operating.md#moving-or-restoring-a-node).

**The tests** are `a_machine_that_is_restored_while_its_node_is_stopped_counts_as_rebooted` and `a_running_node_whose_machine_is_restored_answers_nothing_from_its_memory`. They use real processes, and a file in place of the device.
It has never run under a real hypervisor, so the rule against such snapshots stands.

**The cost** is one system call in each turn on machines that have the counter, which has not been measured. A machine that is suspended to a snapshot and resumed only once counts as rebooted too.
