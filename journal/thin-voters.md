# Thin voters and the same-boot token

**Thin voters are not built yet.** They are a design that has been checked in models, with a plan for building it. The
same-boot token is built, and [its entry](boot-token.md) says where it departs from this page. Every
figure comes from a model. [The protocol's description](../docs/protocol.md) says what torc does today.

## The problem

When a member dies, its group is one voter short until a bulk copy ends, which takes two minutes on links of 100 Mbit/s. If
two more die in that time, the group needs an operator. [The fleet model](repair-layout.md) expects that 1,450 times a year
when every departure is a crash, and the goal is once.

A **thin member**, which the field also calls a witness, closes that gap. It takes the seat within seconds, copies only the
transaction state and the writes above a timestamp, its **base**, and then votes. It never copies the rest. A **full member**
relieves it later, by an ordinary handoff.

The second problem is that a restarted process cannot show that its disk is not an old copy. With two members of five gone
for good, merely restarting a third stops the range. The **same-boot token** gives it that proof.

## Thin voters: the rules

The protocol rests on one invariant: whatever a majority has logged, a majority of the seats of every later view has too, or
does not vote yet. These rules keep that invariant as it is worded. The writes above a base are copied as in any catch-up,
and the writes below it are already on a majority of the *other* seats. So readers, coordinators, roll calls and the choice
of sources need no new rule. To them, a thin member is a voter that lags.

1. **The base is vouched for.** A majority of the view's seats must each have reported a resolved timestamp at or above the
   base. Only full members count, only with what they said while they voted, and not the member that is being replaced. A
   member that has fallen silent since still counts. It follows that at most a minority of the seats is thin.
2. **A thin member claims nothing.** Its resolved timestamp and its tombstone GC timestamp stay at zero. That stops the
   collection of tombstones in its group with no further rule.
3. **It keeps a private cursor instead.** It uses the cursor wherever a full member uses its own resolved timestamp: to pull,
   to run anti-entropy, and to drop writes that come late. A catch-up first raises the cursor to the base, and to the highest
   tombstone GC timestamp among its sources.
4. **It starts from an empty range, once.** It clears the range unless its disk has already caught up under the seat's
   replica id. It must not be a node that the view still names as a predecessor.
5. **Whoever adopts a view with a thin seat assumes that every key has just been written.** A replica may tell a reader
   "nothing new here" without looking, if it has not locked the key lately. That relies on every majority containing a member
   that locked the write, or that caught up since and has it. A thin member is neither.
6. **The evicted holder keeps its data while the seat is thin.** The seat names it, and a thin successor inherits the name.
   No promise depends on this, but it lets the holder return by comparing change indexes, with no bulk copy.

The new state is the base and the holder's name in a thin seat of the view, the cursor on a thin member's disk, and the
steward's memory of each member's last resolved timestamp. No reply to a read, a lock or a pull changes.

## How the design got simpler

The first design let a thin member report its base as its resolved timestamp, and then had to keep everyone from believing
it. The model showed that these parts can go:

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
| `backfills-while-voting` | A and T log a write. T begins a full copy, which clears its range, and a reader asks T and B. |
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
| `thin` | 3 members, 2 writes, 1 failure, restarts | 2,215,262 | yes |
| | 3 members, 3 writes, 1 failure, restarts | 37,770,405 | |
| | 5 members, 1 write, no failure | 304,987 | yes |
| | 5 members, 1 write, no failure, restarts | 2,210,731 | |
| | 5 members, 1 write, 1 failure | 8,461,048 | |
| | 5 members, 12 writes, 2 failures, restarts: random walks only | 60 million steps in 300,000 walks | 3,000 walks |
| `choice` | 3 members, 2 proposers, 2 starts with tokens | 563,395 | yes |
| | 3 members, 2 proposers, 3 starts with tokens | 9,097,318 | |
| `handover` | 3 members, 1 spare, 2 changes, 2 restarts, tokens | 3,908,237 | yes |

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
member votes. The rates are summed from near misses, and ± is two standard errors. All are times a year.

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

## The plan

Paths are under `crates/protocol/src/`. Each step can land alone. Steps 1 to 5 change no behaviour, since nothing proposes a thin
member before step 6. Steps 1, 2 and 6 change the formats of the disk or the wire, as [the page on upgrades](../docs/upgrades.md) describes.

1. **The cursor.** Give `Replica` (`replica/state.rs`) a durable `copied_ts: Option<Timestamp>`, which `invalidate` resets, and a
   method `cursor()` that falls back on the resolved timestamp. `raise_resolved_ts` becomes `raise_cursor`. Use the cursor in
   `Participant::apply`, in `confirm` (`replica/serve.rs`), in `Ingest::cursor`, in the test of the history GC timestamp in
   `Ingest::absorb`, in `AntiEntropy::begin`, and where `advance_watermarks` decides whether to mark. Whatever is *sent* stays the
   resolved timestamp. A place that is missed then costs time, and cannot make a false claim.
2. **The view.** Give `Member` (`wire/view.rs`) a `thin: Option<Thin { base, holder: Peer }>`. In `next_views`, a `Replace` with
   a thin newcomer takes the holder from the incumbent, and is refused if the view mentions the newcomer or would be left without
   a majority of full seats. Splits copy the field by themselves. `reshaping` (`maintenance/balance/shape.rs`) must not merge
   segments with thin seats, and the balancer must neither move nor measure them. `Origin` does not change.
3. **The thin learner.** In `plan` (`maintenance/transfer/catch_up.rs`), a thin seat skips the head start, calls `begin_empty` unless
   the replica is complete, and sets the cursor by rule 3. Its pulls bypass the throttle. A full learner and a `Handoff` first drop
   any cursor that their disk has. `Server` calls `assume_busy` whenever it adopts a view with a thin seat. Two changes are for
   speed: `common_resolved_ts` leaves thin members out, and `Context::nearest_first` does not ask one for the values.
4. **Relief.** `View::mentions` includes holders, and `review` (`maintenance/heartbeats.rs`) keeps a holder's data. `vacancy`
   (`maintenance/placement/steward.rs`) counts a thin seat as due for repair, after the seats without a vote, and offers it to the
   holder if that is heard. The steward and the source of a copy are full members, and `Reason::Repair` counts only those.
   `Handoff::carry_over` and `Reconciler::carry_over` keep a copy and its offer when a thin member takes the seat in question.
   The report, `torc status` and `torc safe-to-stop` count full copies beside voters.
5. **Vouching.** `Reconciler` keeps the highest resolved timestamp of each full voter by replica id, and
   carries it over changes of view. A pure function gives the base by rule 1. Heartbeats are not pinned while a seat is thin,
   since nothing is collected then, and a pin would hold the next base back by a whole copy.
6. **Seating.** Add an invitation with a base, whose `Handoff` has no pull and proposes at once. It is exempt from
   `BACKLOG_SECONDS` and from the split before a copy, and never goes to the candidate of the bulk copy, so a reconciler needs room
   for a second offer. A setting for the seat delay switches it on, first in the simulator, where it is often far too short.
   Plant each flaw above as a `Bug`.
7. **Policy.** Notice a death within about 1.5 s, in quiescent segments too. Let a site that is away get thin members, at a
   limited pace, and no bulk copies during `site_grace` while three full voters are left. Then switch it on by default.
8. **Recovery.** When only thin members survive, `torc recover` must ask the holders. If none of them reaches the base, it must say
   that older data is lost and ask for a separate consent. Without this step it would go on with the recent writes alone, so it
   must land before the default changes.

The token is independent of all that, and takes two steps.

1. **In the protocol.** `Identity` (`node/identity.rs`) keeps the list of runs, and `Node::start` is told whether the start is
   attested. `Replica` stores the run in which it caught up, which `finish_catch_up` and a founder's `adopt` set, and which
   `invalidate` and rule 5 in `Replicas::adopt` clear. A merge keeps it only if both halves are attested. `on_view_ballot` and
   `source_status` then say `voter` of an attested replica too, while `is_serving` and `caught_up_this_run` stay as they are, so
   the logged ceiling of its clock still applies. The simulator keeps a token for each machine, and drops it at a power cut.
2. **In the node.** `storage` tells the position of its synced log, and syncs what it has recovered before the node speaks. The
   closure that `crates/node/src/driver/mod.rs` gives to the disk thread writes the token between the sync and `Command::Synced`.
   Where there is no tmpfs, no start is attested, and the node behaves as it does today.
