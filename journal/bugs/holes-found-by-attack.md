# Holes found by attack

The protocol's rules had been argued on paper and run against random faults. Then they were read line by line,
with the aim of making them fail. That found ten holes. Nine are scripts in
`testing/sim/tests/holes`, each of which failed before its fix. Most lie where two sound rules meet.
A second reading, after votes were relayed and timestamps chosen last, found three more: 11 to 13. A third, of shared
pages, funnels, fetches, early cuts, holds, the balancer's moves and the store, found no wrong answer.

## Wrong answers

1. **Half a commit.** A recovery can hear the votes from a manager that missed the prepare, and a promise from one that
   gets the prepare a moment later. It then knew that the transaction had committed, but not which segments it touched,
   told nobody, and closed the dockets. A segment that was cut off until they were forgotten dropped its half.
   *That was with direct votes. A relayed vote carries its scope, so whoever finds a commit knows whom to tell.*
2. **Half a copy.** A member that had heard of only one half of a split answered a pull of the old view from the other
   half alone. The puller took that for the whole, called itself level, and later testified that the missing key had
   been deleted. *Now only a holding that spans its view is a source.*
3. **An heir's heir.** A write is on three disks. One holder is wrongly evicted, and so is its heir before it has caught
   up. No view named the first any more, so it let go of its data. When the other two disks were rolled back, a roll
   call found a majority accounted for, and the write was gone. *Now a seat names all its predecessors until a member
   has caught up, and a roll call follows that chain.*
4. **Lost for being slow.** If a majority of voters answered an operator's recovery, whoever had not answered yet was
   marked lost, and later roll calls did without its disk. *Now only those whom the operator named are.* Found by
   reading; it has no script.

## Stuck, or leaking

5. **A half-swept tombstone.** One replica swept it, and a member died before the others could. Reads left the tombstone
   out, the others saw a version that the writer had not, and the key could not be written. *Now reads keep it.*
6. **A pledge and a death.** A segment pledged to a join may change only once the pledge is seen to have lapsed, which an
   heir to that segment alone never sees. It stayed a member short. *Now the pledge is withdrawn before the repair.*
7. **A skipped view.** A member that knew half of a split refused to learn the view before it. If a power cut left the
   other half unknown, the roll call that must choose it again waited for ever. *Now a member adopts the part that is news.*
8. **A clock from the future** raised the floors, and was gone after a power cut. Every range read then lay below the
   horizon. *Now a merge moves the clock up to its sources' floors.*
9. **A slow disk.** A restarted member's own promise came after the majority's, so the view it proposed did not seat it,
   and it proposed another: 69 views in ten seconds. *Now it waits for its own promise.*
10. **An empty range** in a writing transaction became an intent that overlapped nothing, so nothing ever removed it.
    *Now it is no share.*

## With relayed votes

Their stories are in `testing/sim/tests/shortcuts`. The first two gave wrong answers, and are kept as planted bugs.

11. **A cut that retreats.** A reader with a fast clock cuts above a stamped writer that is not yet accepted, and waits
    for it. Meanwhile an unstamped write in its range, which it will not show, is acknowledged. A second reader begins
    after that, cuts at the highest accepted timestamp, and misses the stamped writer. No order explains both readers.
    *Now a cut is written back to the stamper's majority before anything is read at it, and later cuts begin there.*
    That costs a round, since clocks that have merely passed the cut no longer stand in for it.
12. **A fence that opens twice.** Settling lets the older writers through and waits for them. A duplicate of the request
    let through whoever had come since, with nobody waiting, and the fence still counted as having held. The reader
    showed that write without one acknowledged before it began. *Now a fence opens once.*
13. **A stamper out of reach.** A healthy range could not be read because a recent write to it had been stamped by a view
    that did not answer. *Now a cut gives up, and the reader tries again or asks for a fence.*

## From outside

A recorder and a checker that share nothing with the drill judged 195,168 calls to real processes under faults. The data was
always right, but it found two faults. The drill and the simulator are blind to the first, since they let any call be refused.

14. **The present, taken for the future.** A node that had just restarted judged a revision by its own clock, and answered
    "future revision" to a later page. It did wait for a view first, but it had views on its disk. *Now it reads at a majority,
    and so hears their clocks, before it says that.*
15. **One recovery was not enough.** `torc recover` did not name the dead predecessor of a dead member.
    [The simulator](../decisions/simulator.md) found this at the same time.

## Known, and closed later

16. **Two rings under one id.** The id was drawn at `--found`. A founder rolled back to before the first view, and cut off with enough
    nodes that had never seen that view, drew a second one of the same epoch. Once the link healed, each ring counted the other's
    answers. Drawing a new id at each start would strand those who had joined a founder that merely restarted. *Now they share only
    a gathering, and the ring's id is written together with its first view.* That also replaced a flag, spread by gossip, which
    had made the second founding unlikely. The second ring still comes about, since nothing tells that founder from one that was
    restarted, but the two refuse each other. The scripts are in `holes/founding.rs`.

17. **A range that refused for ever.** With all its disks gone there was nobody for `torc recover` to tell. *Now it can be
    founded anew*, behind a flag of its own, since `--yes` in a script must not come to mean that. The new epoch must exceed the lost
    ones, which nobody knows. A fixed leap would do only once, so it is taken from the clock. A former member may still hold a stale copy,
    which is dropped rather than used: it could be of any age.
18. **Too many given up.** `torc recover` named every dead predecessor in a view if any seat was in doubt, and the operator
    was told never to start them again. *Now it names those of the doubtful seats only*, and so does the simulated operator.
19. **Errors from a leaver.** Once it had handed over, a node refused every request for half a second or more with its port open, so
    clients kept sending, and it gave those in progress two seconds. *Now it first closes the port and sends HTTP/2's GOAWAY, serves
    for another beat, and gives them five.* In the simulator no request through any node fails while four nodes leave in turn.
    While six of twelve real nodes left, `etcdctl check perf` met 124 errors before this change and none after it.

## In the log, and in copies

The store and the layout of history were rewritten for speed, and then attacked in turn. Two tests remain from that:
`storage/tests/crash.rs` kills a writer at any moment and tears its log, and `protocol/src/upkeep/pull/model.rs` runs copies,
pulls and sweeps against the true history. Neither found a wrong value in the store or in a chain of versions. Nor did 888 power cuts,
made by copying the file under a loop device, with ext4 in ordered and in writeback mode.

20. **An empty file that ends.** A log file also ends of old age. If it was empty, as at the last sync of an idle node, the next file
    got the same name, and the fold removed it. The next start set the whole store aside. *Now an empty file does not end.*
21. **A first start cut short** left a store without RocksDB's `CURRENT` file. That counted as damage, after which a node refuses to
    found a ring. *Now it does only if there is a table or a log.*
22. **A missing file behind a recycled one.** The leftovers at the end of the older file looked like a write cut short, so a disk
    that had lost its newest file passed for an old copy. *Now the mark of what was synced names the file too.*
23. **A source replaced between two chunks** by a copy of a lower level still gave the puller the level of the first chunk. The model
    found this; no story that leads a ring there is known. *Now the pull fails.*
24. **A quiet time made the past dear.** After eight versions, the search for an old one went through every second since the timestamp:
    5,994 reads on the node's thread for a key with ten versions after 50 quiet minutes. *Now both ends advance in step*, which takes 12.

## Suspicions that did not hold up

These are arguments, except where a model is named.

- **Two kinds of quorum.** A voter has forgotten nothing, and a roll call meets any earlier quorum in more disks than may
  be rolled back (`choice`).
- **A predecessor as a source.** It stands for its seat only if neither it nor the heir has restarted. Both conditions
  are needed (`handover`).
- **Joins.** A later view on the left either does not descend from the joined view, or a quorum has sealed the right.
- **One-round snapshots.** A write at or below the timestamp was locked at one of the replicas asked. There it is
  pending, or was applied after the clock reading, or had taken effect before the read began.
- **Cycles through several readers.** Everything has an instant. A stamped writer's is when the frontier of its stamper's
  majority reaches its timestamp, or its decision if that comes first; either way it holds all its locks. Any other
  writer's is its decision. A stamped reader's is when that frontier reaches its cut, or its beginning if that is later.
  A quiet reader's is its beginning, and a fenced one's the start of the last round. Each of them misses only
  writers that lock after its instant, or that its own stamper has put above its cut.
- **A stamper that changes or splits.** Before the stamp, that aborts the commit. After it, votes accepted in a later view
  imply that the earlier is sealed, so no cut begins there. Inherited and reloaded intents keep their stamper, and count as
  possibly below any timestamp.
- **Late and duplicate prepares.** A blind one can lock a key again after its decision. Its reply goes unheard, and the
  intent is finished or expires like any other. Until then that one replica holds up the key.
- **Read locks.** Whoever lets one go has marked the commit first, and a newcomer hears its sources' clocks after their intents.
- **Fences.** Every later writer needs a guard's vote. A new view needs a guard's seal, and that drops its fence.
- **Forgetting.** A commit keeps a docket open at a majority until it is applied (`commit`). Without restarts, a
  majority's word would even do in place of everyone's.
- **Expired intents.** What was forgotten was applied by a majority or never committed, and merges keep that majority.
- **Shared rounds.** A shared page, a shared fence and a shared fetch each begin after the last of their callers has come.
- **A fetch that hears "nothing above".** A replica says so only of writes that it locked, and every write has such a replica
  in the majority. A newcomer, and one that drops an intent, takes every key to have been written just now.
- **An early cut** skips only the rest of the first round. The second asks a whole majority about all that happened since the first began.
- **A copy that outlasts its view** keeps the same source in the same run and tenure, and is followed by a merge like any other.
- **The cache.** A row or a gap that has changed stays until its fold has ended, so a fold under way alters nothing that is read from RocksDB.
- **Odd messages.** Reading turned up no request or peer message that panics a release build; this was not fuzzed.
  A peer that lies can do any harm, since donors are trusted.

## Left open

- A newest log file that has been cut short passes for an old copy, not for damage, since a copy of a running node looks the same.
- A roll call cannot tell if more than a minority of the disks are old, and then may answer wrongly.

## The models

`testing/models` restates the rules by hand, so it checks the design and not the code. Each test exhausts one
configuration, and demands that each weakened rule be refuted in it: 21 in all, hole 3 among them.
`cargo run -p torc-models --example exhaust -- --help` runs others. Every property held in these:

| model | configuration | states | in the tests |
|---|---|---|---|
| `choice` | 3 members, 2 proposers | 15,257 | yes |
| | 3 members, 3 proposers | 734,666 | |
| | 5 members, 2 proposers | 1,561,062 | |
| `handover` | 3 members, 1 spare, 2 changes, 2 restarts | 704,783 | yes |
| | 3 members, 2 spares, 2 changes, 1 restart | 618,160 | yes |
| | 3 members, 1 spare, 3 changes, 2 restarts | 9,828,068 | |
| | 5 members, 1 spare, 1 change, 3 restarts | 10,675,288 | |
| `commit` | 2 recoveries | 8,445 | yes |
| | a handoff | 26,399 | yes |
| | forgetting | 11,615 | yes |
| | a chain, a takeover and a recovery | 7,522 | yes |
| | a chain, a takeover and a handoff | 10,166 | yes |
| | a chain, a takeover and forgetting | 3,080 | yes |
| | 2 recoveries and forgetting | 285,994 | |
| | 2 recoveries and a handoff | 668,742 | |
| | a handoff and forgetting | 2,610,567 | |

They say nothing of progress, splits, joins, levels, tombstones, reads of ranges or an operator's recovery, and most of
the holes were in those. `handover` chooses a view and merges in one step each, and allows a minority of rollbacks
in the whole run. In `commit` nobody restarts, one intent stands for the other segment, and timestamps are only told apart.
The later models of thin voters and of the same-boot token have [a page of their own](../decisions/thin-voters.md).

## A join that two members never heard of

Found by the check from outside, on real processes, once in six tries: two segments stayed without a majority although every node ran.
No answer was wrong. The nodes' logs were not kept, so the cause is that of a simulated story with the same faults and the same end.
Two members had been cut off as their segments joined, and the joined one was split again. Each then held half of it
under its old tenure, and took itself for a newcomer. That does no harm alone, but two others came back on old disks at the same moment. One voter
was left, and even a roll call could account for only one seat.

100,000 seeds had not found it; `holes/views.rs` has the story. At first only a voter took the new name, since nothing else can establish its own run under
another tenure. If the two had restarted or been evicted as well, the segment still refused, with only two old disks.

Trusting any disk that was about to join would have been a guess, and naming the halves in the view would have changed every record. Instead a joined tenure is now
made of 32 bits from each half's. So any disk can tell that a seat, or a predecessor, is itself under a new name (`Holding::tenure_in`). It then claims no more
than if it had heard of the join.

With three old disks a roll call can still fall short, and rightly. But status said that the ring was mending, and `torc recover` that it needed no help, for ever.
Now the members report it, status asks for a person, and `torc recover` gives the missing past up. That story is in `holes/recovery.rs`.

## A holder that returns with a late intent

This was found by reading, in a pass over direct votes, the sequencer, covers and thin voters together. A replica lets a
reader pass an intent if the reader's timestamp is below the one that the replica proposed. That is sound as long as every
majority has a seat whose proposal counted, or whose member has inherited the intent and so makes every reader wait.

A learner that had the intent already kept its own, with its own proposal. An evicted member can lock a late prepare of its old
epoch, after the write has committed with the thin member at a lower timestamp. When it took its seat back, it stood in for the
thin member but let readers pass. A read at the write's own revision then missed the acknowledged write, for as long as the
decision had not arrived. Later pages and watches follow the same rule.

A learner now forgets its proposal for every intent that it inherits. The story is in `shortcuts/thin.rs`.
