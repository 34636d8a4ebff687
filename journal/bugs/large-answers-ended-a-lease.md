# A client's own large reads ended its lease

**Who found it.** A model testing clients and gateways at 9c0982de.

**How it showed.** A lock's holder read 235 MiB at 100 Mbit/s, on the connection through which it renewed. Every renewal got `too many requests`, and after ten seconds the lock passed on.

**The cause.** A connection that holds more of the node's memory than is still free is refused every further byte. So the renewals were never decoded, and never reported as waiting.

**The fix.** A connection's renewals have an account of their own, within the same budget.

**The test** is `a_renewal_is_taken_although_its_connection_holds_too_many_unread_answers`.

**The cost.** One connection can hold three quarters of the budget instead of half, as two always could.
