# `torc safe-to-stop` asked the machine's gateway

A model testing the operator's tools at 3df282f5 ran the manual's command for an upgrade on a machine with a gateway on the usual ports and a node on others. The gateway holds nothing, so the answer was yes, and stopping the node cost a range its majority.

The command now refuses a gateway at its default endpoint, and asks for the node's address. `safe_to_stop_does_not_take_a_gateway_on_the_usual_port_for_this_machines_node` shows it.
