# The newest page in one round trip

## The problem

The newest page took 49, 49 and 88 ms at the median, by site: a wait for company, a cut, a round, and a wait for the writers' decisions.

## The rules, and what each gains

The sequencer forwards the read with its cut. It sends a list of its recent stamps along, by which replicas pass the other writers. And managers
show the undecided rows whose votes they have accepted, so that the reader learns their outcomes.

These are medians in ms from `torc-sim days calm --nodes 18 --seconds 6 --warm-up 4 --mix recent=2000,edit=1000`, one run each, with switches
that were not kept. The list travels only with a forwarded read.

| forwarding | list | learning | a | b | c |
|---|---|---|--:|--:|--:|
| | | | 47 | 48 | 88 |
| yes | | | 47 | 48 | 87 |
| | | yes | 47 | 48 | 89 |
| yes | yes | | 46 | 47 | 86 |
| yes | | yes | 47 | 48 | 88 |
| yes | yes | yes | 26 | 28 | 49 |

No rule gains anything for this page without the other two, since any one wait costs the second round trip. With 5,000 edits a second on 60
nodes, all three gave 28, 28 and 50 ms, and 99.998% were on time. On 102 nodes with 6,000 other pages they gave 28, 29 and 51 ms. Two runs on real
processes, at a sixth of that rate or less, had no wrong answer, but their cores were too crowded for the times to mean anything.

## Choices

- **A list holds only what its replica has not been sent.** The last 80 ms with every read would be 8 Mbit/s at peak, by calculation, against 0.8.
  The replica needs no memory for this: passing a writer raises its earliest timestamp to the list's end, where the next list begins.
- **Accepted rows end the page once they fill it.** At peak a replica has a few hundred, and a reader wants fifty.
- **A row in doubt ends the page**, like a key whose tombstone is in doubt. So one beyond the page's limit costs nothing.
- **A busy sequencer says so with each cut**, and readers then enclose only shared pages. It never declines what it has been given, which would be one more path.

## What was wrong

- **The first design could bring a deleted key back.** One manager has only accepted a put. Another has applied it and the delete after it, and then
  gets the put's prepare and stamp a second time. Both show the row, and pages leave tombstones out. So a manager shows a row only if it is above all
  that it has, or may have collected. This was found by reading, and the model and a story now show it.
- **Only rounds of up to four views were forwarded.** The first measurement, on 60 nodes, so showed no gain at all. Recent changes had just been split, and
  its reads went unforwarded. I first suspected rows in doubt, and then broken chains of lists. Shared pages now go up to sixteen views. That run was not repeated.
- **The model's first counterexample was its own.** Its reader lacked the rule for collected tombstones.
- **Random walks missed three of the four flaws that they were tried on.** Trying every schedule ran out of 8 GB, until the model cleared what no later step can read.
  Its largest case in the tests now has 1.8 million states.

## What the model leaves out

It has one key, three replicas, one reader and one handoff, and tries its faults singly or in pairs. A cover is only a second intent at the same
node. It has no eras, and does not forget transaction records.
