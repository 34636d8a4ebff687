# A view that came back

**This defect is open, and it can give wrong answers.** Members of a view that has long ended can come back on old disks, choose a second
successor for it, and serve. The ring then has two groups for one range, and does not notice.

## How it was found

Seed 25699 broke the invariant that an epoch has one view, on `7c6dcb7`. The ring had three replicas. A segment's epoch 9 had the members
A, B and C, and copies of all three disks had been taken long before.

```text
 14.6 s   C is rolled back, and stays down.    Epoch 11 replaces it:   A B D
 18.7 s   B is rolled back, and stays down.    Epoch 12 replaces it:   A E D
 22.2 s   A is rolled back. That is one of three, as each of the others was.
 24.2 s   All three start, and hear of epoch 9, which is news to them.
          They answer a roll call, none remembers a promise, and they choose a second epoch 10.
```

```
cargo run -p torc-sim -- replay 25699
```

Our assumptions said that an old disk stops counting once its node has been replaced. That is true of the data, but not of the knowledge that a view has ended.
In this run the copies were older than the seats, so the three could not vote. No answer was wrong, and the ring healed.

## The worse case

A reviewer then scripted it with copies that date from the view itself, on 15 simulated nodes with the default settings:

1. Write a key, and copy the disks of its five members.
2. Crash two members, whose disks stay intact, and wait 100 s for them to be replaced.
3. Roll each of the other three back to its copy, 100 s apart, and leave it down. The group has five voters before each.
4. Write a second key through another node.
5. Start all five former members, read through one of them, and write a third key there.

The former members answered without the second key, and acknowledged the third. That happened in nine runs of nine when they were cut off from the rest, and
**in eight of nine on a whole network**. These runs include variants with all five rolled back, and with two of three. After 900 s one node still read the first and the second key, and another the first and the third. Two runs with 20 further restarts did
come together again, and lost the third key. `22531ea` does the same, and the rule for roll calls is much older than that.

So it takes a majority of a former view on old copies, with the rest of it away since before it ended, and all of them up at once.

## What can be done

Compare two histories. In the first, the whole ring loses power while the view is current, and its members are the first to come back. They must
then serve, or no ring would ever start without an operator. The second is the script above, with those members cut off. They have the same disks and get the same messages in
both, so no protocol can be right in both. For that case the limit on old disks has to hold for former views too, and [the assumptions](../docs/assumptions.md#the-same-goes-for-every-former-group) now say so.

The other cases can be told apart, and should be. None of this is built or modelled yet.

| case | what could be done |
|---|---|
| The disks are older than their seats, as in the seed | Choose no view without an operator. The members can see this for themselves. |
| Nodes that know the real view can be reached | Before a roll call's view may vote, look the range up through nodes outside it, and wait for those that answer. |
| Two lines of views exist already | Let a view name its ancestry, so that a node which meets both stops serving the range and calls for an operator. |

The simulator's budget of faults should then remember former views, and put off only a rollback that would make a majority of one of them forget its end.

## Wrong guesses

- The latest changes to commits and storage were suspected first. They have nothing to do with it.
- The first conclusion was that it takes *all* the members on old disks, that a lookup soon ends it, and that the test was therefore wrong to inject it. A change of the
  budget made the seed pass. The review showed all three to be false, and that change was dropped. The seed still fails, as it should.
