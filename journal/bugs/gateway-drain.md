# A gateway did not see its calls through

**Found by** a model testing the clients' side at 363cd6d6.

**How it showed.** After SIGTERM it refused a named put and a revoke that it had in hand, and cut off a large answer. After SIGINT it waited only half a second.

**The cause.** It waited for transactions and refused new ones, but a call can take several, and its answer takes time to send.

**The fix.** After either signal it closes the client port, and waits up to five seconds until no call holds memory. Only then does it refuse requests. Streams and the waiters of locks are not waited for.

**The test** is `a_gateway_answers_the_calls_in_hand_after_either_signal`.
