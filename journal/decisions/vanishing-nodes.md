# When a node or a site vanishes

## The problem

On 108 nodes at three sites, [version 0.1.0](shortfalls.md#a-sick-machine-and-a-lost-site) answered 97.9% on time in the 20 s
after one machine lost power, and 64% in the first 10 s without a site. The traces of late requests gave the reason. A read asks the
nearest three replicas, and another only when one is overdue. At the far site that takes about 60 ms and the next replica is 60 ms
away, so the read misses its 90 ms. Every node had to make that mistake once for every dead peer, and again whenever it gave the peer another chance.

[Thin voters](thin-voters.md) added a second need. The members of a group must agree within about 1.5 s that one of them has died,
but members of a quiescent segment took up to 4.5 s, and a single suspicion is wrong too often to act on.

## The options

| option | why, or why not |
|---|---|
| Always ask four replicas | No single death would be noticed. But it adds a third to the packets of every read, and [packets are what limits a large ring](four-hundred-nodes.md#what-limits-it-next). It does nothing for a lost site, where two replicas go at once. |
| Hedge sooner | A hedge from the far site has 30 ms, and the reply that it waits for takes 40. No timer can do that. |
| Probe every partner at every tick | This is what [quiescence](thousand-nodes.md) ended: 95 packets a second for an idle node. |
| A few watchers that know a node's partners, and alert them | It needs a list of partners to be kept up at each watcher, and it tells the readers nothing. |
| Alerts that spread like rumours | This was chosen. One mechanism serves both needs. |

Only the last was built.

## The choice

[The tuning guide](../../docs/design/load.md) describes the result. Three ideas matter.

**A doubt costs packets and never time.** A reader does not rely on a doubtful member, but asks it as well. So an alert may be wrong
at almost no cost, and can be raised after one missed reply and one missed probe, some 30 ms after a death. Nothing ever has to say that a
node is alive after all: its first answer ends the doubt for the node that asked. That also means that a node turns back to a peer only
once it has a working connection to it.

**Alerts ride on packets that are going anyway.** In a busy ring that reaches everybody in about the time of one trip between sites. Only a
silence that has outlasted three probes gets packets of its own. Each node probes its successor at every tick so that an idle ring notices
too, which raised an idle node's packets from 16 a second to 18, on 300 simulated nodes. On 60 idle nodes, all of a node's partners
knew of its death after 0.7 to 1.2 s.

**Being alive is not being useful.** Once deaths were cheap, most late reads waited for a learner or a restarted node that declined. Such
nodes are now on probation, and a reader asks one more member with them.

## What real machines showed, and the simulator did not

The first trial with alerts, on 36 nodes on 12 machines, still had only 86% on time in the worst 10 s of a lost site. Few of those reads had waited for a dead
peer. They had waited for ordinary round trips that took 90 to 200 ms, in just the seconds in which segments were being copied. The same trial
with `--copy-mib-per-second 12` in place of 100 confirmed it:

| one run each | 100 MiB/s | 12 MiB/s |
|---|--:|--:|
| the worst second of the repairs after the cut | 72.9% | 93.4% |
| the worst second of the healing | 69.4% | 91.5% |
| the whole cut, from its fifth second on | 97.3% | 99.2% |

A copy costs the simulator no processor time and no bandwidth, so this is a large part of why it
[showed too few misses](harder-days.md#where-it-agrees-with-real-machines). The rest is noise: real round trips vary, so real hedges wait longer, and a
read over a majority that is 60 ms away has only 30 ms to spare. The simulator still models neither.

Copies now [begin gently and follow the queueing](../../docs/design/load.md) that the node's own requests meet.
Anti-entropy had not been paced at all, so a returning site fetched its whole backlog at once. The price is that a repair on a busy node takes
about five seconds to reach 100 MiB/s, and may stay at 8 MiB/s on a network whose round trips vary a lot.

## The first trials on 108 nodes

Two runs on 36 machines of four cores, with the changes above and with thin voters, missed every target. Even a calm quarter of a minute had only 99.89%.
They showed two causes that the simulator had not.

**Thin voters came as a storm.** Each steward seated one thin member at every tick, which is about 150 changes of view a second in the ring, and at the
healing all holders came home at once. Both times the other two sites fell to about 60% for two seconds, and needed five more to recover. A steward that has
clients now spreads what it owes over a quarter of a minute or more. The price is that a group goes on with three voters for that long.

**One stalled node made the whole ring use fences.** A node that waited half a second for the sequencer wrote without stamps for the next five, even if it was the node itself that had stalled. Every reader of
the hot listing then set fences, which held up everybody's edits. Ten such episodes kept the ring at 91 to 96% for about 20 s, both after a power cut and after a healing.
A node now goes back to the sequencer as soon as it hears from it, and a transaction goes without a stamp only after two failures.

The stalls themselves were not explained. After the power cut, dozens of nodes each stood still once, for 0.2 to 1.3 s, in their first minute. Reads of a cold disk on the node's own
thread are the likely cause.

## The whole table

This is one run of the release build of `071f429`, which has all of the above. 108 nodes ran on 36 machines of four cores, with TLS, wrong suspicion at 0.5%
and 216,000 articles, and were offered 22,950 operations a second for 17 minutes. There was no churn besides the faults. A power loss began with cutting the machine off, so that it fell
silent. **No row meets its target**, and neither do the 20 s without a fault. No answer was wrong, and the three clients' audits were clean.

| fault | on time | worst second | worst 10 s |
|---|--:|--:|--:|
| None, for 20 s | 99.73% | 98.73% | 99.60% |
| A disk of 100 operations a second | 99.81% | 98.97% | 99.37% |
| The same, on a replica of the busiest range | 99.86% | 98.40% | 99.75% |
| A machine loses 5% of its packets | 99.88% | 99.31% | 99.76% |
| The same, on a replica of the busiest range | 99.58% | 98.00% | 99.39% |
| A machine is paused for 30 s | 99.23% | 88.29% | 98.38% |
| The same, on a replica of the busiest range | 99.16% | 88.92% | 98.29% |
| A machine has no power for 30 s | 98.49% | 92.68% | 97.50% |
| The same, on a replica of the busiest range | 98.97% | 90.90% | 96.54% |
| Site a is cut off for two minutes | 95.97% | 71.16% | 81.19% |
| Site b | 98.86% | 82.84% | 90.71% |
| Site c | 99.22% | 83.04% | 91.81% |

Requests that were sent to the failing machines are left out. The lost sites look like this in more detail, at the other two:

| site | the first 10 s | seconds 14 to 120 | the first 10 s after the healing | the next 20 s |
|---|--:|--:|--:|--:|
| a, which is 20 and 40 ms from the others | 88.9% | 97.7% | 81.8% | 94.6% |
| b | 97.0% | 99.9% | 91.2% | 97.2% |
| c | 99.5% | 99.9% | 92.1% | 98.7% |

Waiting for dead peers is no longer the main cause. Each time that a machine vanished, the worst second came
one to three seconds afterwards, and the misses point to two other things.

**Nodes stand still when views change.** In the worst seconds the commonest cause is time spent in a socket that the node had yet to read, and the logs show thin members being seated just then.
No node logged a stall of 100 ms in the first two minutes, 40 to 52 did in each of the five minutes with pauses and losses of power, and about 100 in the minute of each healing. Few did in the middle of a cut, when no views changed. The nodes counted 3.9 million reads
of the disk on their own threads, so the likely cause is that a change of view or a catch-up reads rows that are no longer cached. That was not confirmed. It also means that the later rows of the table had a harder
time than the earlier ones, and that pacing the changes of view was not enough.

**A few machines were slow throughout.** One machine had more than half of the misses in the calm 20 s, and two had 59% of them in the middle of site a's absence. Those were plain
round trips that took too long. The machines' network is a tunnel that used about one of their four cores, and a read over a majority that is 60 ms away has only 30 ms to spare.

In the simulator, with 54 nodes, a lost site a now has 99.8% in its worst 10 s. So the simulator is even further from real machines than before, because what is left is just what it does not model.

To repeat the run, start the nodes as in [the run on 400 nodes](four-hundred-nodes.md#running-it), with one client at each site. Give each client `--json NAME.json --csv NAME.csv --misses NAME.misses`,
note each fault in a file as `scripts/fleet/judge --help` describes, and pass that file and the reports to `scripts/fleet/judge`.

The stalls have [since been traced](long-turns.md), and the table has been measured again.

## Smaller causes

- A node forgot after 30 s which segments are hot. So the writers of a returning site took no stamps at first, every reader of the hot
  listing set a fence, and the fences held up everybody's edits. A node now remembers until it is told otherwise.
- The watchdog probed a silent coordinator and waited, although the ring already knew that it had gone. It also waited for managers that had gone to take their turns first.
- After a power cut some nodes at the far site asked the site that is 60 ms away, and not the one at 40. A first round trip that is long, as all are while a ring starts, would
  have that effect for 30 s. A peer is now measured again after two seconds until it has been timed 32 times. It was not confirmed that this was the cause.

## Wrong guesses

- Redialling and stale packets after a healing were expected to be a large cause, and skipping dead peers in the transport was planned. No trace pointed
  there, and thin voters take a dead member out of its views within seconds, so the transport was left alone.
- A call that had asked its reserves early took its hedge for a repeat. That doubled its wait for a lost reply, and started needless lookups. Two tests that had nothing to do with failures found it.
