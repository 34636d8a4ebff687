# A view that came back

**Where it was found.** It was already known at commit `fd46961`.

Members of a view that had long ended could come back on old disks, choose a second successor for it, and serve beside the real
group. [Witnesses](../../docs/design/membership.md#witnesses) now prevent that, except in one case that no protocol can tell from a power cut.

## How it showed

Seed 25699 broke the invariant that an epoch has one view. The ring had three replicas, and copies of three disks had been taken long before.

```text
 14.6 s   C is rolled back, and stays down.    Epoch 11 replaces it:   A B D
 18.7 s   B is rolled back, and stays down.    Epoch 12 replaces it:   A E D
 22.2 s   A is rolled back. That is one of three, as each of the others was.
 24.2 s   All three start, and hear of epoch 9, which is news to them.
          They answer a roll call, none remembers a promise, and they choose a second epoch 10.
```

With copies that date from the view itself, the former members answered without an acknowledged key, on 12 real processes and a whole network too.
The seed's form was no better: each restart raised the false epoch, and once that was above the real one, the real members deleted their data.
After a recovery that had found no spares, one old disk was enough, since the lost seats were excused from its roll call.

## The cause

A roll call assumed that only a minority of the disks is old, and checked nothing. That holds for a segment's present members, but a
replaced node stops counting against the limit, and so all the members of a former view can be old at once.

## The fix

Each disk passes a milestone when it accepts or adopts a view, and up to 15 other nodes remember its latest. After a reboot a member counts as
vouched for only if more than half of its witnesses outside the view have answered, and none knows a milestone that the disk lacks. A roll call
chooses nothing without enough such members. It is the choice that is stopped, and not only the vote, because a false view that never votes still raises its epoch.

The tests are the stories in `holes/revived.rs`, `witness_safety.rs`, `witness_progress.rs` and `witness_operator.rs`, the real processes in `faults/witnesses.rs`,
and the model `witness`, which refutes fourteen weaker rules. A seed's run changes with the protocol, so the schedule above is kept as
`three_disks_from_before_their_seats_choose_no_second_view`. The simulator's budget of faults is as it was, and its operator gives up only witnesses whose disks are destroyed.

## What stays impossible

If some set of nodes may restart a range by itself after a power cut, then the same set does so when it is put back into its state of that time and
cut off from everybody else. It has the same disks and gets the same packets. A rule can only choose how large that set is. It was the members, and is now
the members and most of their witnesses.

A ring that has no other nodes must start by itself too. So the smallest case is a ring of three: A and B are copied, C is switched off, the ring grows
and replaces all three, and they come back behind a partition with A and B restored. That is `a_whole_former_ring_cut_off`, which is expected to fail. Such nodes ask
every contact, and wait two seconds for an objection. But any wait has an end, and a network that comes up later than that is the same case: `a_whole_former_ring_that_is_apart_for_four_seconds`.

The two runs are these. In the first, the ring of three loses power at the time of the copies, and gets it back much later. All its nodes run, so it is promised to serve. In the second, it goes on as
above. A and B have the copies' bytes and C its own, no machine has a boot token, the clocks agree, and only those three exchange packets. Nothing that the later nodes have written is on these disks, so no
rule for the time between can help, and neither can waiting for every node that the ring ever had. A node [can see that its files have been copied](copied-files.md), but not that a whole volume has.

The spares need not be restored if they were down meanwhile, and [have not been back since](returned-witnesses.md). Members cannot tell those from dead ones, and a group must be repaired although its ring's spares are dead. That is
`a_whole_former_ring_whose_spares_missed_its_end`. Only an operator at every power cut, or storage
that cannot be rolled back, would close these. When such a group meets the real one, [both stop](rival-groups.md), and neither deletes anything.

## What it costs

- After a power cut a range serves about two seconds later in a ring of up to a dozen nodes, and one round trip later in a larger one. With syncs of 500 ms, the
  witnesses' own writes put the release of the last orphaned lock about a second later.
- It also needs most of its members' witnesses. In a large ring that hardly matters, since some member is then missing too. But a ring with one or two spares needs
  all of them, and `torc recover` if one stays away. That loses nothing. A spare that left properly, or died more than about a minute before, is not needed,
  unless it was [the last one](last-witness.md), or half of a node's witnesses fell silent together. Three stories that lost their only spare in a power cut were given two more.
- The survivors of a recovery without spares need their operator again if they are rebooted before the group is whole.
- A node sends each witness one small message, and each witness syncs once, for a burst of changes of view and for every ten seconds of writes. An idle node asks one witness every four seconds.
  Only [the replacement of a member](unheard-acceptances.md) waits for that.
- There are four new messages and two new kinds of row. A witness keeps about 50 bytes for good for each node that it has witnessed.

## Wrong guesses

- The first conclusion was that it takes *all* the members on old disks, that a lookup soon ends it, and that the test was wrong to inject it. All three were false.
- The next was that no protocol can be right both here and after a power cut. That supposed that the members must then serve alone, and nothing requires it.
- A first design had a plain count, which a node could not raise while any seat was in doubt, lest an old copy pass by growing. One stuck segment then
  stopped the count for all. A milestone names its run, so growing gains nothing.
- A refuted disk could replace the objecting witness's milestone with one that it had passed before the objection. The model rolled it back a second time, to
  that very moment, and nobody objected any more.
- Half of the witnesses seemed enough. In a ring of seven, that is one spare which was away together with the absent members.
