# `torc join --replace` spoiled settings, and misjudged the node

A model testing the operator's tools at 3df282f5, with a stand-in for systemd, found these.

- On a machine with a gateway, `--replace` reset the node's ports to the gateway's without checking them. The node died, the gateway answered the health check, and the command succeeded. Ports that change are now checked, and the answer must come from the right host and kind of node.
- After a replacement of the authority, the check used the invitation as it was first sent, and denied that a serving node served. It now reads the installed file, which the node keeps current.
- A `host` that was set by hand was overwritten, and a moved folder of `--dir` got an empty data folder at its old path.

`a_replacement_checks_new_ports_keeps_a_chosen_host_and_follows_a_moved_folder` shows the ports, the host and the folder. The health check runs only under systemd, so no test in the repository covers its two changes.

The first fix took any missing data folder for a moved one. A model testing it showed that an unmounted disk then sent the node back to a stale copy. A folder now counts as moved only if it lay beside the invitation, in a folder that is gone.
