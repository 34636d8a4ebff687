# Thin voters and the same-boot token

Both are built. [The protocol's page](../../docs/design/membership.md#thin-voters) has the rules for thin voters as they are now, and
[the token's entry](boot-token.md) says where that departs from this page. This entry tells how the design came about.

## The problem

When a member dies, its group is one voter short until a bulk copy ends, which takes two minutes on links of 100 Mbit/s. If
two more die in that time, the group needs an operator. [The fleet model](repair-layout.md) expects that 1,450 times a year
when every departure is a crash, and the goal is once.

A **thin member**, which the field also calls a witness, closes that gap. It takes the seat within seconds, copies only the
transaction state and the writes above a timestamp, its **base**, and then votes. The rest follows later.

The second problem is that a restarted process cannot show that its disk is not an old copy. With two members of five gone
for good, merely restarting a third stops the range. The **same-boot token** gives it that proof.

## How the design got simpler

The first design let a thin member report its base as its resolved timestamp, and then had to keep everyone from believing
it. The model showed that these parts can go. The rules are numbered as on the protocol's page.

| the first design had | why it is not needed |
|---|---|
| A new watermark, the floor, raised when all five vote, and the invariant that every full member is above every base | A majority of vouchers is enough. A full member below a base is an ordinary laggard. |
| A limit of two thin seats, and "a seat stays thin until its successor has caught up" | Both follow from who may vouch. |
| The base in replies, and readers that insist on a full answer which reaches every base | Rule 2 leaves nothing to misread, and rule 5 covers the one shortcut. |
| Pages from thin members that list all their tombstones | A resolved timestamp of zero can put a key in doubt, but cannot delete it. |
| Thin sources that refuse full copies and low cursors, and a roll call that needs one whole disk | A pull from a thin member raises no resolved timestamp, so it skips nothing. |
| An exception that keeps a thin voter's predecessors in the view | The holder has a field of its own, and the origin of a seat is handled as today. |

**A wrong guess.** The simpler design passed every check without rule 5, because the model's replicas always looked a key up.
Reading `replica/reads/recent_writes.rs` showed that the real ones do not. With that in the model, a read went wrong in six
steps. Other shortcuts in the code may rest on the same belief, that a member of every majority *locked* each write. None was
found in the point reads, the pages or the validation of locks, but only the simulator can check the code itself.

**A rival** needs no base in the view and no memory of heartbeats: the learner takes the lowest resolved timestamp of three full
voters that answer it. It cannot fill a seat while only two full members are alive. On paper that adds about 0.5 calls a year,
which would miss the goal, so it was not modelled.

## Filling in place

The modelled design still said that a thin member never copies the bulk, and that a second node relieves it. The reason was
that a full copy clears its range first. Writing the steward showed what that would cost.

| | a second node relieves it | it fills its own copy |
|---|---|---|
| Nodes needed for one repair | two | one |
| A ring with no second node left | The seat stays thin for good, and no tombstone is collected. | It is filled. |
| A group with a bare majority of voters | No voter can be exchanged. | It is filled. |
| Changes of view, and catch-ups | two and two | two and one |
| A vote is missing | twice | once |

The first could not be finished without the second, so it was never built alone. A thin copy has no stale keys, so nothing
needs to be cleared, and the rows of a full copy can be applied like late writes. That took about forty lines. The steward
invites the thin member to its own seat, so offers, bandwidth and priorities work as for any copy. A handoff to another node
remains, for a thin member that is badly placed or has no room.

The model then got fills that are interrupted, and old disks from the time when a seat was thin. One trap was found by
reasoning first: a source that lags can send a key whose deletion lies below the cursor. If the fill is abandoned there, and
resumed after that tombstone has been collected, the key lives again. So the cursor is lowered.

## How long to wait before the bulk copy

The first plan began after 7 s, as repairs always had. But no machine reboots in 7 s, so most reboots would have cost a good part
of a copy. A fixed minute would slow down the repair of small rings, where a copy costs nothing. The steward now waits for as
long as it would take to send its own data, between 4 s and a minute. This is the rule for renting skis: the wait
is never longer than the work that it may save. It does not wait when a second copy is missing.

## The traps

Each is a `--flaw` of the model `thin`, and the tests demand that it be refuted. The schedules retell the checker's shortest ones, for three
members A, B and E unless they say otherwise. E is evicted, and T is the thin member in its seat.

| flaw | what goes wrong |
|---|---|
| `thin-seats-vouch` | T vouches for a second thin member, which replaces A. B dies, and no full copy is left. |
| `evicted-member-vouches` | A and E log and resolve a write that B missed. T gets a base above it, so only A has it. T's successor catches up from T and B. |
| `base-ignores-silent-members` | Five members, one of them thin already. Two full members resolve a write and the thin one makes up their majority. A third that had the write is evicted with a base above it, and only two seats have it. |
| `learners-vouch` | Five members. A full learner relieves a thin member and vouches, so two more seats turn thin. Its predecessor and those two are a majority of sources, and none has the old write. |
| `only-locked-writes-are-noted` | A and E lock a write, and B gets it by anti-entropy. A reader asks T and B. T has no row, and B says without looking that it has nothing new. |
| `resolved-in-pulls` | A key is created and deleted below the base. A is rolled back to when the key existed, pulls from T first, takes its timestamp and never sees the deletion. |
| `resolved-in-point-reads` | A key is created below the base. T's "absent, as of my base" outranks the true version. |
| `resolved-in-pages` | The same key is missing from T's page, which may have left out a later tombstone, so it is judged deleted. |
| `collected-up-to-base` | T lacks the same key and says that it has collected past it, so a create-if-absent overwrites it. |
| `thin-is-no-source` | A and T log a write. A is rolled back, and catches up from T and B but pulls only from B. |
| `pulls-from-base-only` | Tombstones are collected past the steward's last news. The source's change index no longer reaches the base, and T never votes. |
| `clears-at-every-catch-up` | Only A and T have a write, and A dies. T restarts, clears its intact disk, and catches up from B. |
| `never-clears` | T's disk is from an earlier stay, and keeps its resolved timestamp. Tombstones are collected again, and E's disk is no longer a head start. |
| `takes-late-writes-below-base` | A key is created, deleted and collected. The decision of its creation reaches T late, which then holds a key that nobody will delete. |
| `fill-clears-first` | A and T log a write. T begins a full copy, which clears its range, and a reader asks T and B. |
| `fill-keeps-cursor` | Five members. T takes a key from a member that has missed its deletion, which lies below T's cursor. |
| `fills-stale-copy` | A member is rolled back to when it was thin and held a key. The key's tombstone has been collected since, and a full copy is merely added. |
| `thin-disk-passes-as-full` | The same member catches up by its cursor, and votes in a full seat without the older writes. |
| `collects-while-thin` | A and B resolve a later write and collect up to it, so E cannot return without a bulk copy. |
| `evicted-holder-lets-go` | E deletes its data once T has caught up, as a predecessor does today. |

## The same-boot token

The token is a few bytes of memory that outlive the process but not the boot, such as a file on tmpfs with the boot id in it.

1. It names the node's latest run and the position of its log. It is updated after each sync, and before the replies that the
   sync releases.
2. One process holds a lock on it. A process that cannot take the lock neither reads nor writes it.
3. A start is **attested** if the disk's last run is the token's, and the log reaches the token's position. Every start records
   its own run on the disk and in the token before it speaks.
4. The disk lists the runs that attested starts link together. A start that is not attested begins the list anew.
5. A replica is attested if it caught up in a listed run. It stops being so when it adopts a view that gives its seat to a run
   that is not listed.
6. An attested replica counts as a voter in the choice of a view and as a source, for its own catch-up too. It serves clients only
   after a new view and a catch-up, as today. [Later rules](boot-token.md#kills-in-the-middle-of-a-handoff) extend this to learners and predecessors.

This assumes that memory is never rolled back, so a snapshot of a virtual machine with its memory defeats it. It does not help
after a power cut. In the first six flaws below, X accepts a view with one other member, forgets that, and chooses another view
with the third.

| model and flaw | how X comes to be trusted |
|---|---|
| `choice`, `token-without-position` | It starts on a copy that was taken earlier in the same run. |
| `choice`, `token-without-run` | It starts on a very old copy, which fails but lowers the token's position. Then it starts on a less old one. |
| `choice`, `token-kept-on-disk` | The copy brings its own token. A record of a clean stop fails in this way too, and so do peers who remember seeing that stop. |
| `choice`, `token-noted-after-reply` | It is killed between a reply and the note, and starts on a copy from just before. |
| `choice`, `token-not-locked` | A second process starts on a fresh copy while the first runs, and each answers another proposer. |
| `choice`, `failed-start-forgotten` | It starts on an old copy, which fails. It is killed and started again, which passes. |
| `handover`, `attested-without-catch-up` | The same two starts make it a source that lacks an acknowledged write. |
| `handover`, `attested-despite-another-run` | A copy on another machine takes its seat and logs a write. The original starts with a valid token, and is a source without that write. |

## What was checked

In every state of `thin`, each majority of voters must give the right answer to a point read, a page and a create-if-absent. No
voter may hold a key whose tombstone is gone, and an evicted holder must still be a head start. From every state, one fixed plan
must also make the group full again with the last write, which shows both promise 1 and that no state is stuck.

Only the writes are bounded. Evictions, restarts, rollbacks and deaths go on without limit, as long as no more than the stated
number of disks are old or dead at one time. Every property held in these:

| model | configuration | states | in the tests |
|---|---|---|---|
| `thin` | 3 members, 2 writes, 1 failure, restarts | 7,094,577 | yes |
| | 5 members, 1 write, no failure | 1,260,495 | yes |
| | 5 members, 12 writes, 2 failures, restarts: random walks only | 12,000 walks | yes |
| `choice` | 3 members, 2 proposers, 2 starts with tokens | 563,395 | yes |
| | 3 members, 2 proposers, 3 starts with tokens | 9,097,318 | |
| `handover` | 3 members, 1 spare, 2 changes, 2 restarts, tokens | 3,908,237 | yes |

Before fills were added, three members with three writes (38 million states) and five with one failure (8 million) held too.
Five members with two failures were not exhausted. An earlier version of the model had used almost 5 GB on them when it was stopped.

```sh
cargo run -p torc-models --example exhaust -- thin --writes 3 --restarts
cargo run -p torc-models --example exhaust -- thin --restarts --flaw resolved-in-pulls
cargo run -p torc-models --example exhaust -- walk-thin --members 5 --writes 12 --failures 2 --restarts --seeds 300000
```

**What the models leave out.** `thin` has one key and one view that everyone shares. A write, a pull and a change of view are one
step each, and a catch-up can be interrupted only after it has cleared the range. So it has no intents, transaction records,
concurrent commits, seals, splits, merges, old revisions or snapshots of several keys. A learner that is replaced loses its disk,
and a node never takes one seat while it is a predecessor in another, so the second half of rule 4 is only reasoned. Its roll call
does without the dead, which in truth takes an operator. Tokens and thin voters are not modelled together. Nothing is said about more than a minority of lost disks.

## How often an operator would be needed

These are 400 machines with five replicas, of which 10% depart every hour. The seat delay runs from a member's death until a thin
member votes. The rates are summed from near misses, and ± is two standard errors. All are times a year. They are from before thin voters were
built. [A later entry](seat-delay.md) has the measured delay, and the figures for the protocol as it is.

| links | departures | seat delay | calls | with a majority of disks gone | with no full copy left |
|---|---|---|---|---|---|
| 100 Mbit/s | all crash | today | 1,452 ± 12 | all of them | see below |
| | | 2 s | 0.43 ± 0.07 | all of them | 0.04 ± 0.02 |
| | | 3 s | 0.69 ± 0.06 | all of them | 0.005 ± 0.009 |
| | | 5 s | 2.0 ± 0.1 | all of them | 0.02 ± 0.03 |
| | half restart | today | 746 ± 20 | 179 ± 9 | see below |
| | | 2 s | 0.31 ± 0.03 | 0.04 | no near miss |
| | | 3 s | 0.60 ± 0.04 | 0.08 | no near miss |
| | | 5 s | 1.6 ± 0.1 | 0.24 | no near miss |
| 1 Gbit/s | all crash | today | 36 | all of them | see below |
| | | 3 s | 0.70 ± 0.09 | all of them | no near miss |
| 25 Mbit/s | all crash | today | 26,300 ± 700 | all of them | see below |
| | | 3 s | 14 ± 4 | all of them | 4.6 ± 1.2 |

Calls go with the square of the delay, so one a year needs 3.5 s or less. When a majority of disks is gone, recent writes may be
lost, and that becomes 2,000 times rarer. The loss of a whole range is new in the model. It hardly depends on the delay, so the
three noisy figures for 100 Mbit/s estimate one rate, about once in fifty years. Today's rows have no such loss only because the
model's operator repairs a range at once, with two full copies left. If a person took an hour, both would be gone in about one call
in a hundred. On links of 25 Mbit/s, thin voters keep a range serving while its last copies die, and more bandwidth is the only cure.

The model has no wrong suspicions, no correlated failures and no token, and a thin member's catch-up takes none of its bandwidth.
The rows with thin voters at 100 Mbit/s are twelve months each, and the others three:

```sh
cargo run --release -p torc-durability -- --months 12 --link-mbit 100 --mix 0/0/100,0/50/50 --seat-delay 2,3,5
```

## In the simulator

Seven of the traps are also planted bugs in the real code, each with a story in `shortcuts/thin.rs` or `thin_voters.rs`. The
others have no line of code to go wrong in, or are the same line. Random seeds seat about six thin members each.

Some older tests asked whether a dead member had left the view, and passed at once. They now ask whether its full copy has been
replaced. One of them had a planted bug that it no longer found, which is how we noticed.

**A wrong guess.** The steward preferred a better placed outsider to the thin member, even when the group had no voter to spare.
The rules for views refused that for ever, and the offer kept a dead seat's repair waiting. Random seeds found it.

**Another.** We made the thin offer stateless, and let a bulk offer for the same seat run beside it. Both went to the best candidate, which
declined the second and was then passed over. So every tick invited a new proposer, and on a slow link none finished before the next outbid it.
That failed 6 of 6,000 seeds. A candidate now keeps the offer for as long as it responds, and no bulk offer is made meanwhile.

**What an attack on the policy found.** None of these gave a wrong answer, so the random seeds passed. Each is now a test in
`thin_voters.rs`, on a segment of 600 KB that takes a minute to copy.

| what happened | why | the change |
|---|---|---|
| With 0.5% of probes wrong, two minutes without a site cost 1.1 MB of copies, and a reboot 213 KB. | The wait counted healthy members. One wrong suspicion ended it, and a copy that has begun goes on. | Only a silent member or a thin seat counts as a missing copy. |
| A dead member's seat did not vote while the holder of another seat fetched its backlog. | A group had one offer without bulk at a time, and a return came first. | Both offers are made. |
| A member that was paused on and off kept its seat for 25 minutes, and cost 13 MB. | It was sick, but each return cancelled the copy that was to replace it. | A sick holder has no claim to its seat. Nor has one that keeps being evicted, since it may not know that it is sick. |
| A ring of six had a thin member only once. | The view still named the spare as a predecessor. | A predecessor that has deleted its copy may be thin. |

## What an attack and 100,000 seeds found

A reading of the code found no wrong answer in the thin voters themselves, but four faults of policy. One wrong
suspicion ended the wait for a holder. A holder's slow return kept a second dead seat waiting. A member that was paused again and
again kept its seat for ever, at the cost of endless copying. And a ring with one spare got a thin member only once. A second reading
found a wrong answer: a holder that came home kept the timestamp of a late lock, and let readers pass a committed write.

The first 100,000 seeds then had six failures, none of them a wrong answer.

| seeds | what happened | the mend |
|--:|---|---|
| 3 | A site was gone for good. A seat became thin only minutes later, and the wait for the site began again. | The wait counts from when the site went away. |
| 2 | With a very low bandwidth, the charge for one chunk of a move for balance closed the throttle for five minutes, and a learner never caught up. | That charge is limited to a second's worth. |
| 1 | The first members restarted just after the founding, and served from time zero. Their history ended when they heard the true time. | A node stores the ring's time with its first view. |

The first form of that last mend shifted the timing of a story, in which a repair then took 101 s. A member that kept restarting was
being replaced ahead of a fill that was half done. Missing copies now come first.
