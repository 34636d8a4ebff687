# Behind a gateway for plain clients, commands dialled nodes without TLS

**Who found it.** A model checking the promises before 0.2.0.

**How it showed.** Each node of a ring with TLS logged a warning when a command ran behind such a gateway.

**The cause.** The command tried every node's client port in the way that it had reached its endpoint, both for reports and when it looked for further nodes to call. By the code, it would have believed whatever answered there with the ring's id, and sent it keys and values in plain text.

**The fix.** A command without TLS calls only its endpoints if their ring has TLS, and gets the other reports through them.

**The cost.** None.

**The test** is `a_command_behind_a_gateway_for_plain_clients_calls_no_node_without_tls`.
