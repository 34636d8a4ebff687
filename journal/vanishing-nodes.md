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

[The tuning guide](../docs/protocol/tuning.md#whom-a-reader-asks) describes the result. Three ideas matter.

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

Copies now [begin gently and follow the queueing](../docs/protocol/tuning.md#copies-give-way-to-clients) that the node's own requests meet.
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
