# One client kept every lease in the ring

**How it was found.** By reading [the rule for backlogs](many-leases.md), and then on three real processes. A stream counted as behind if it stayed full of 512 different leases for a second. Each of these clients kept a silent
lease of 5 s alive for all the 25 s of the run, and had nine in ten grants refused at its node, while status said that all was well.

| the client | the silent lease lasted, once streams were read ahead |
|---|--:|
| renews 1,000 leases in a loop | 5.8 s |
| names 3,000 leases that do not exist | 5.1 s; 9.7 s while the shedding of its lookups still counted |
| renews 3,000 in a loop, and reads 1,000 answers a second | 5.5 s |

An ordinary client could do the same with a burst of renewals that took a second, although each lease had 40 s left.

**The rule.** The node reads a stream far ahead, so it knows how long each request has waited. Only a wait of a quarter of the stream's shortest TTL is a backlog. The time in which an answer waits for its client does
not count, and nor does the shedding of a lease that seems to be gone.

**Two wrong guesses.** It seemed enough to ignore leases that the stream had renewed lately. But etcd's Go client repeats every unanswered renewal twice a second, so a true backlog looks just like a flood. And it was not enough to
let queued repeats share an earlier answer, since the few that needed a commit then held up the rest, one round trip after another. So in a backlog a repeat joins the request that is waiting.

**What remains.** A client that really overloads a node still puts off all expiry. The node logs that, but status does not show it.

**Missing keys.** One overloaded run had ended with 37 of 12,000 keys missing. A client that counts its failures showed that keys go missing in two ways: their grants are refused until it stops trying (397 in one run), or the Go
client's own timer gives the lease up on starved cores (3,438 in that run). A client without that timer lost none of 3,000 to 6,000 leases of 2 s on such cores, in two runs each before and after this change.
The Go client gave up thousands on starved cores both before (6,261 and 9,424) and after (6,095 and 5,338). In the last of those runs only 15 answers said that a lease was gone. Their first renewal may have come too late,
since it waits for a put, but that was not shown.
