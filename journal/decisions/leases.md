# Leases, locks and named requests

## The problem

Tallgrass has sessions and job locks that expire, and most programs that run on etcd need leases. Patroni did not start on torc. etcd
keeps its leases' deadlines in its leader's memory, and torc has no leader, trusts no clock, and loses a tenth of its machines every
hour. The main job uses no leases, and was not to pay for them. [The protocol's page](../../docs/design/watches-and-leases.md#leases) describes the result.

## Choices

**Where the rows live.** Clients may use any key. Keys longer than a client's limit would have cost 4 KiB a row, and a range at the top
would have changed every open-ended read. Escaping the byte 0 frees a range at the bottom, and touches only keys that begin with it.

**Who takes a key off its lease.** The first plan left stale entries in a lease's list, so that a plain put need not know about leases.
A long-lived lease that takes many different locks would then have grown without bound, and would have needed a sweeper. Instead the
evaluation of every transaction keeps the list exact. The price is that a blind write of a leased key locks once in vain.

**Who counts.**

| option | why not, or why |
|---|---|
| A deadline in the ring's time | One jump of that time ends every lease. It is the planted bug `expire-by-ring-time`. |
| One shared clock row, and a queue ordered by deadline | It needs no scans. But the clock runs on while only the renewals' segment is down, and all its leases end when that returns. |
| The steward of the renewals' segment | Every change of steward, and so every wrong suspicion, starts the count again. |
| Every replica, by itself | It costs five scans in place of one, and needs no agreement. This is the choice. |

A count that starts again on each new node is only late, which seemed harmless. At 10% churn an hour, though, a lease of a day would
hardly ever have ended. So counts are written down now and then. In the simulator a lease of 15 minutes ends within 17, while a node is
replaced every 30 seconds.

**Names belong to a lease.** A receipt that is dropped by age lets a late attempt run again. A client's session needs an id, a lifetime
and a way to end, and a lease has all three.

**Compaction travels in packets.** A row with the compacted revision would have added a read of one hot key to every later page of a
listing. A byte in each packet costs nearly nothing, and is just as strict once a majority of every segment has it.

**Futures, and not state machines.** The layer is a few sequences of transactions with loops, which read best as `async` functions. They
reach the world only through a trait, and the simulator polls them within a node's turn, so seeds still repeat exactly.

## What went wrong

**etcd's election was not safe on torc's revisions.** The fear was that revisions do not follow real time, but that turned out not to
matter. Equal revisions do. A first attempt to provoke them, with seven candidates at three sites, found none in 700 keys, and would have
passed without any fix. With 30 candidates at one site, 46 of 900 keys shared a revision. The test now fails unless its control has ties.

**Five replicas ended the same leases in the same order.** When 3,000 leases expired within three seconds, the median ended 2.7 s late and
the last 7.7 s. Each replica now begins at a random place, and reads before it locks, which gave 0.9 s and 1.5 s.

**etcd's own tests found an older bug.** Go's client sends a whole URL as the `:authority` of calls to one member, which `h2` rejects. So
`etcdctl --endpoints http://... endpoint status` had never worked. Our tests had always given addresses without a scheme.

## Measurements

These are single runs on nine nodes on one machine, which was busy with other work (a load average of 50 to 70 on 32 cores).

| | |
|---|---|
| A lone lease of 2 s, from the grant to a watcher's event | 0.05 to 0.5 s late, in 15 tries |
| Revoking a lease with 2,500, 5,000 and 10,000 keys | 0.1 to 0.25 s, 0.3 to 0.5 s and 0.8 to 1.3 s |
| 3,000 leases of 10 s, kept alive by Go's client for 40 s beside 2,000 operations a second, while two nodes are killed | None ended, in two runs |

Without leases, a version is as long on disk as before, a packet has one byte more, and so do each write and each version outside a
page. In a simulated calm day of the main job on nine nodes, the shares on time and the latencies were the same before and after. The
simulator ran 1.1% more instructions for the change of the row, half of them in an encoder that has since been inlined. It ran 0.8% more
for all the rest, much of that in its own code.
