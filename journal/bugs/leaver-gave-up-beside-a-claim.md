# A leaver gave up while the only spare had a stop claim

**Who found it.** A model testing [the fix for spares that were told to stop together](spares-told-to-stop-together.md), which had caused it.

**How it showed.** The only spare got a yes from `torc safe-to-stop`, and was not stopped. A member that got SIGTERM then exited with 6, without handing over.

**The cause.** The spare declined the seat for the claim's minute, and a leaver waits only half a minute for progress.

**The fix.** A node that declines a leaver's seat only because of its claim tells the leaver to wait, with the message that a node with a full queue of copies sends. Taking the seat would have brought the first bug back. Nothing changes without a claim.

**The cost.** Such a leave takes up to a minute longer, and waits for as long as somebody renews the claim.

**The test** is `a_leaver_waits_for_the_claim_on_the_only_spare_to_lapse`.
