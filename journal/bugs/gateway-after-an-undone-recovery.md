# A gateway defeated the undoing of a mistaken recovery

Models testing recoveries and gateways at 363cd6d6 both found this. A gateway had followed the mistaken era. It put the kept nodes out again, and never served their ring.

**The cause.** Its word about eras counted like a member's, and it followed a sibling era only if that shared most signers with its own.

**The fix.** Nobody heeds a gateway's era. A plan lists the eras that had put its signers out, and a gateway in one of those follows it once no node of its own era has answered for five seconds.
Without that wait, a losing side that is recovered only to save its writes could draw the gateways away. The gateway forgets its time, holds and compaction, which may be a year ahead.

**The test** is `a_gateway_puts_nobody_out_and_follows_when_a_mistaken_recovery_is_undone`. The cost is that a gateway which reaches both sides of a cut no longer stops the old one.
