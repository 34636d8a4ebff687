# Fewer packets and bytes at the tail

## The problem

Five replicas take every edit. [Behind 72 gateways](tail-on-many-gateways.md) each got 4,200 to 7,800 packets a second at under half of peak's edits, and 1.7 KB for each edit, which would be 70 Mbit/s at peak. The aim was a quarter of a core on a fast machine for 5,000 edits and 2,000 newest pages a second. **That was not reached.** Packets and bytes fell, and the protocol's own work did not.

## The roofline

For each edit, a replica has to receive an entry of 150 bytes, log it, store it, and accept about 300 bytes of votes. At 5,000 a second that is 18 Mbit/s, or 1,500 full packets. It got three packets for an edit, with the prepare, the votes and the decision, since two messages from one of 72 gateways seldom meet by chance. Those three messages and the one that closes the record held about 28 keys, of which five differ.

A quarter of a core is 50 µs for an edit. On the crowded machine of the runs below, the protocol and the store alone took about 50 µs for an append, in a profile with no function above 4%.

## What was kept

**Paced commits.** Between distant sites, a coordinator takes the steps of commits on a busy hot segment in one turn every 20 ms. The tasks wait, and not their messages, so no timeout had to learn of the delay. A decision waits only if it creates keys, since otherwise another writer may be waiting for it.

These are runs of `torc-sim days calm --nodes 24 --links 100 --real-cpu --gateways 8 --churn 0 --seconds 6 --warm-up 5 --mix read=300,page=30,recent=670,edit=1700`. That is a third of peak from a third of the gateways, and the tail's nodes have other seats too.

| | seed | packets in, at each replica | out | an edit at sites a, b and c: p50; p99 in ms | edits on time at c | newest pages on time |
|---|--:|--:|--:|---|--:|--:|
| before | 1 | 5,010–5,280 | 1,980–2,460 | 132, 161, 213; 227, 248, 300 | 99.9% | 98.1–98.7% |
| **paced** | 1 | 2,460–3,070 | 1,670–2,250 | 153, 182, 233; 232, 268, 309 | 99.9% | 98.4–99.4% |
| paced, with a takeover of the sequencer | 2 | 2,390–3,080 | 1,630–2,200 | 157, 187, 238; 241, 295, 339 | 99.3% | 95.6–96.3% |
| paced and relayed, with two takeovers | 1 | 990–1,160 | 1,100–1,260 | 197, 228, 274; 348, 375, 398 | 95.6% | 85.8–89.7% |
| paced and relayed | 2 | 1,030–1,250 | 1,030–1,340 | 206, 237, 285; 376, 388, 464 | 90.3% | 89.5–92.6% |

The gap bounds a replica's packets of commits at 50 a second for each gateway, at any rate of edits. So the gain grows with the load, and with fewer gateways. It does little where 400 members coordinate, which relays are for.

On real processes, 15 nodes and 18 gateways with TLS shared five cores, and were told that their sites were distant. The build had no link-time optimisation, and compilers kept the other cores busy. They got 1,275 appends and 25 newest pages a second, twice each in turn. The ranges are over the five replicas.

| | a replica's share of a core | packets in | the median append |
|---|--:|--:|--:|
| not paced | 0.23–0.29, 0.24–0.30 | 2,750–2,840 | 27, 29 ms |
| **paced** | 0.20–0.24, 0.18–0.23 | 1,130–1,220 | 44, 39 ms |
| paced, and a bottleneck rests for up to 2 ms | 0.21–0.24, 0.20–0.22 | 1,130–1,200 | 41, 41 ms |

With 36 gateways and twice the rate, one run of the last kind took 0.27 to 0.31 of a core. So about 0.1 is a fixed cost of wake-ups, lists and syncs, and peak would take about 0.45 there. Five cores could not offer peak.

**A message names its repeated keys.** A key is the message's segment, the anchor, both ends of the scope and a write. `wire/repeats.rs` sends it once, as a flavour of postcard, so no type and no stored record has changed. LZ4 would save more, but [would show what clients' data have in common](../bugs/compression-before-encryption.md). Only whole strings within one transaction's message are matched, from 20 bytes on. In `torc-count`'s tail with the site's keys, the gateways' packets that held votes were 28% shorter than in plain postcard. The simulator's keys are too short to show it.

**A record is closed by its id.** A manager has the anchor and the decision already. One that has only promised learns the outcome from the others some seconds later. In the simulated day above, that message fell from about 105 bytes to 27.

**Notes are dropped at leisure.** That message goes to every member of every part, and may now wait 400 ms for a packet, and not 50. Its gain, in a large ring, was not measured.

## What lost

**Relays for a busy bottleneck,** from 3,000 packets a second on, and gathering for 3 ms, are in `7a0ca344`. They halve the packets again, as the table shows. But each message then crosses a donor's link twice more, and a tenth of the newest pages were late. The trial relayed the sequencer and the reads too. Relaying only the commits was not built.

**Rests at a bottleneck between sites,** in the same commit, showed no gain at this load, and would delay every newest page three times.

**A gap of 40 ms while the replicas are overloaded** was a trial of three lines, on the same day with `--starved`, where the whole ring is saturated. One run of each had 44.1% on time without pacing, 42.3% with it, and 44.3% with the longer gap, at about 2,800, 2,450 and 2,200 packets a second. So pacing does nothing for a ring whose threads are already far behind, and gather their input by themselves.

## Not tried

- Rows. An edit still writes eight at a tail replica: its intent, its note and its record twice each, its version and an index entry. Checkpoints now leave out notes that have come and gone, whose gain was not measured.
- The anchor's prepare could travel with the other segments' votes, and its replicas could answer the sequencer in lists. That would leave one packet for an edit and no replies to gateways, but adds a step in series, and needs a model.
- The sequencer's highest rate on real processes. At 1,275 appends a second it used 0.14 to 0.17 of a core, and sent 2,200 packets, of which most must have been its lists.
- Each forwarded read still walks all of the tail's locks several times.

## Wrong guesses

- That the test bench could play this scene on five cores. Its gateways and delays alone overloaded them at 2,100 operations a second.
- That no number of postcard's is as long as twelve bytes. A `u128` is, which the simulator showed once it used the packets' real encoding.
