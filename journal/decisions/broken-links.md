# What others still hear is not dead

## The problem

A model testing at 5a8072a8 parted two sites that both reached the third. Each side evicted the other, and up to a sixth of all requests failed for as long as that lasted. One coordinator that could not reach the sequencer wrote without stamps, and made everybody's newest pages late. A node took "I cannot reach it" for "it is dead", and any neighbour behind the same link was its witness.

## The design

A packet to such a peer goes through a third node. Heartbeats, probes and stamps then arrive, so the rules of eviction and succession need hardly know of it. The [detours of a recovery's merge](../bugs/recovery-beside-a-broken-link.md) were a special case of this, and are gone. [The manual](../../docs/design/load.md#broken-links) has the rules. These alternatives were weighed and not built:

- **Probing through a third node**, as SWIM does, is the usual way to find a detour. It sends more packets for every death and in every overload. Naming the missed peers in probes that leave anyway sends none, and costs up to one more tick.
- **Sending each packet both ways**, as the merge did, fills the queue of a dead connection, and doubles the work if only one direction is broken. Ending a detour at any direct packet cannot mend such a link either, so each end says whether it still misses the other.
- **Taking the node that heard the peer as the relay** would put a gateway's traffic for a whole site on the three or four nodes that it had probed. So the first choice is any healthy node at that site.
- **Always waiting for a majority's heartbeats before an eviction** would add up to a tick to the repair after every death. It is required only while the steward has some detour. No eviction after a death among whole links waits longer than before, so `torc-durability` was not run again.
- **Evicting a member that only a minority hears** is not needed while detours reach it, and it would at once return as the holder. It falls sick instead, which moves its seats with full copies at hand, keeps it from new ones, and is shown by status.

## Each change by itself

These are single runs of `torc-sim days --nodes 24 --seconds 30 --warm-up 10`, with the usual noise, gateways and one replaced node. Each cell has the share on time from the fifth second until the link is mended, the requests that failed, and the thin members that were seated. The replaced node accounts for one of those on the days of sites, and for about eight on that of pairs.

| | broken-link-ab | broken-link-ac | broken-link-bc | broken-pairs |
|---|--:|--:|--:|--:|
| db6cb6a3 | 73.8%, 20,470, 49 | 79.5%, 14,661, 46 | 89.2%, 8,549, 10 | 99.49%, 0, 17 |
| only a majority for the quick eviction, always | 71.9%, 17,046, 48 | 69.3%, 18,962, 46 | 90.0%, 7,029, 10 | 99.40%, 0, 19 |
| only detours | 97.2%, 0, 7 | 98.9%, 0, 16 | 99.8%, 0, 3 | 99.97%, 0, 9 |
| **both, as kept** | **97.3%, 0, 1** | **98.6%, 0, 1** | **99.8%, 0, 1** | **99.96%, 0, 8** |
| both, and distances forgotten at a new detour | 97.5%, 0, 1 | 98.8%, 0, 1 | 99.4%, 0, 1 | 99.93%, 0, 7 |

The majority alone gains nothing, since a suspect is still evicted after 4 s. It only bridges the time until the detours stand. Without it, live members lose their seats in the first seconds, and `two_sites_that_are_parted_fail_no_request_and_evict_nobody` fails.

I expected that to forget the old distances would move the sequencer and the readers sooner, and gain much. It gained 0.2% on two days, and lost 0.4% on a third, on which the sequencer then changed six times and not once. It is in 6c0c611c, and was removed.

## What is still missed

- **With a and b or a and c parted, the target of 99% is not met.** The ideal read, which takes no detour, has 99.04% and 99.23% over those whole days, and so about 98.6% and 98.8% while the link is broken. Many reads then need every reply that is left, over 60 ms and with jitter, and a detour takes 80 or 100 ms. Half of the misses are such reads.
- **On 75 nodes, 181 of 190,240 requests failed**, all in the first four seconds after a and b were parted (one run of 12 s, without churn). Nobody was evicted, and 96% were on time from the fifth second. The sequencer changed ten times, and there were nearly as many aborts as commits. I guess that edits ran out of attempts while each side had its own sequencer, and did not trace it.
- It has not run on real processes, on more than 75 nodes, or with limited links, where the third site's relays would carry about two ninths of all traffic.

## The tests

Half of the random runs' cuts of single links are now cuts between two sets of machines that both reach a bridge, which is one node or a site. In 300 seeds, 8,439 detours began. In 150 with only partitions and delays, the majority held evictions back, and nodes fell sick for their links 37 times.

Twelve stories failed at first. They lose one kind of message, which now slipped through inside a relay's packet. So scripts and faults see the kinds inside a detoured packet. One more story then took a relay for a manager, and crashed a majority of the real ones. It now counts only those that were asked directly.
